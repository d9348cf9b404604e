# A router that woke carried out an order whose command had long failed

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** `share v2=100` timed out at a paused router. The operator gave it to another, and later rolled it back. The first router woke, and the canary had all requests again. `drain` did the same.

**Cause.** The request waited in the router's socket. An order is dated when it is carried out, so it overruled all that came between.

**Fix.** A command first gets a ticket, which is the router's time 10 s ahead, and sends it with the order. The router checks it before each step of any order, and answers 408 once it has passed. A router that is paused already gives no ticket, so it is sent no order.

Looking for a closed socket would fail behind a proxy. The command's own clock may be wrong. A monotonic time would mean nothing to another router behind the same address.

**Cost.** One more request for each order. Routers behind one admin address need clocks within a few seconds of each other. An order without a ticket, such as 0.3.0's, can still be carried out late, and so can a store's `/retire`. The order of a command that is interrupted stays valid for the rest of its 10 s.

**Test.** `test_an_order_that_is_held_up_until_its_command_has_failed_is_not_carried_out` and `test_every_order_lapses_with_its_ticket`, in `tests/operations/test_orders.py`.

**Still open.** An order without a ticket is `order_without_ticket_comes_late` in the known issues. `test_an_order_without_a_ticket_is_not_carried_out_after_a_long_pause` is expected to fail.
