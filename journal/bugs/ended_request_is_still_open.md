# A request that had ended got the next one refused

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A client with `open_requests = 1` sent one request at a time, to routers in turn. One or two in a hundred got a 429 on one host, and most did with 5 ms between the routers.

**Cause.** A router told the arbiter of a request's end when its tally was dropped, after the last byte, and did not wait. The next request's question came by another link, and could arrive first. The refund of an unused estimate raced in the same way, and that refusal said to wait for a minute.

**Fix.** The permit is closed and corrected before the last bytes. If that made room under a limit which is set, the router waits for the arbiter's receipt, for up to 1.25 s, and at most 0.3 s past the earliest deadline that the request can have. A long unstreamed answer stays open until its last slice. A refusal does not wait, since it must not be late and its client is told to wait.

**Failed at first.** The wait was as long as for a verdict, 1.25 s. An independent test under faults (by a model) paused the arbiter, and an answer or an error that was ready at 9.3 s came after 10.3 s (`receipt_comes_after_deadline`). A flat 0.3 s then got 45% refused with routers 0.35 s apart (`receipt_wait`, found by a model). Counting from when the request was read forgot its time in a paused router's socket, and gave 10.5 s (`receipt_after_pause`, likewise).

**What is left.** After an answer of over 4 s, the race remains where a router is over 0.3 s farther from the arbiter than the next. A tally does not know how much of such a request's time was waiting. `test_so_it_does_if_the_routers_are_far_apart` has both cases.

**Considered.** Counting a stream's ten seconds from its last token. That would not help an unstreamed answer, and it reads the clock for each piece, for routers so far apart that they belong in [different cells](../cells.md).

Having the arbiter hear from every router before each refusal. That costs nothing for answers, but a message to every router for each request of a flood, and a deferred verdict races with the question's withdrawal.

**Test.** `test_a_paused_arbiter_keeps_no_stream_silent_for_ten_seconds`, `test_a_client_that_sends_one_request_at_a_time_keeps_a_limit_of_one` and `test_what_an_answer_left_of_its_estimate_is_free_for_the_next_request`, in `tests/tenants/test_accounts.py`.

**Cost.** One more round trip to the arbiter before the last byte, only for tenants with `open_requests` or a refund. The routers' link has a new call and reply.
