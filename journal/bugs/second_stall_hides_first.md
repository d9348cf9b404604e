# A second, short stall of a router hid a long one (open on engines)

**Found by** an independent test of clients' records (by a model). 9bb35fe has it too.

**How it showed.** A router was paused for 11 s, ran for a millisecond, and was paused for 0.6 s more. Of 600 streams on healthy stand-ins, 192 to 392 ended in an error.

**Cause.** A request set aside only the latest stall. One that had no step between the two never heard of the first, and was past its deadline.

**Fix.** The router keeps a total of its stalls, and a request sets aside all that was added since its last step. None of 2,400 streams was then cut.

**Rejected.** Joining stalls that are close together. The time between them would count as stalled, and a router that keeps stalling would be slow to leave a frozen worker.

**Test.** `a_short_stall_does_not_hide_a_long_one_from_a_request_that_missed_it` in `routing/stalls.rs`.

**Cost.** Two atomic loads in each step of a request.

**What is left.** A bridge gives up a router that has been silent for 10 to 12.5 s. An engine's stream that had ended by then is whole after one pause, and was cut after two.
By the code, the second uses up the 0.1 s in which a closed link's last updates are read (`LAST_WORDS` in `router/directory/session.rs`). No fix has been tried.
`test_an_engines_finished_stream_outlasts_a_second_pause_of_its_router` in `tests/test_router_pauses.py` is expected to fail.
