# A removal that was never sent prevented rotations

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** After `tenant remove` with a port of 80001, `rotate` said that a removal had begun.

**Cause.** Of the errors before a connection, only a refusal counted as proof that nothing was sent.

**Fix.** An order is sent only after [its ticket](woken_router_replays_old_command.md) has come, so any failure to get one is that proof.

**Cost.** None.

**Test.** `test_a_removal_that_reached_no_router_does_not_prevent_a_rotation`, in `tests/operations/test_orders.py`.
