# An unstreamed request waits behind a slow first step

**Found by** an independent test of clients' requests to full engines (by a model). A regression of [the rule of rivals](who_waits_in_an_engine.md): 505a473 refuses in time.

**How it showed.** An unstreamed answer took a vLLM's last seat with a step of over 0.7 s. The next request was never refused, and got its seat after 29 s.

**Cause.** Gauges move only as a step ends. The answer was not in them after 0.3 s, so it was taken to hang back, and was then a rival of every later request for as long as it ran.

**Fix.** A request is late only if it is missing after the gauges have shown two steps. It is then a rival only of those that were sent before it showed. The model engine, given slow steps, found two more causes of false lateness, and both are allowed for: a new probe that was taken off a count which did not include it yet, and withdrawn requests that were still counted and seemed to be another client's. A later request that the total has no room for is no rival either, or steady arrivals would hide the wait of the one before them.

**Test.** `test_an_unstreamed_request_behind_a_slow_step_in_the_last_seat_waits_ten_seconds`, and the model's `slow_steps_lose_no_answer_and_hide_no_wait_for_good`. Its longest wait with slow steps fell from over 300 s to 15.2 s.

**Cost.** A request that joins the queue under about a second late is no longer noticed. Over the model's unordered engines, 3 answers of 16,000 are [taken for the request that they passed](answer_taken_for_the_request_it_passed.md), where 2 were. A second test (by a model, `late_joiner_window_widened`) delayed a request by 0.6 to 1.8 s on its way to the scheduler, and the running answer that had passed it was refused in 18 runs of 23, and in none before. A slow step gives the same readings. The fix stays, because the wait had no limit and needed only a cold prompt.

**What is left.** The test's bound of 16 s is fitted to its worst seed. With steps of 0.5 s, a second reader saw the model wait for 25 s. A request that reaches the engine just before its deadline is refused only once the counts show it, two steps and two readings later. In 5 of the model's 600 runs, all with 64 seats, one waited longer than that, for a cause that was not traced. In 24 runs of the tester's random load, 15 of them with seeds that had failed, four first tokens came after 10.4 to 14.1 s. Those were not traced either. `slow_steps_keep_no_request_waiting_past_ten_seconds` is expected to fail, as part of [unstreamed_request_waits_unseen](unstreamed_request_waits_unseen.md).
