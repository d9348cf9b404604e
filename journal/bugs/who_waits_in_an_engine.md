# Who waits in an engine

**Outcome.** [An engine now gets no more than its seats](../engine-seats.md), and the places, rivals and probes are deleted. The rest of this entry is from before that.

**Found by** two independent tests of the fixes for stalls (by models). Seven bugs had one cause.

**Cause.** An engine says how many requests run and wait, and an unstreamed one shows nothing until it ends. The bridge guessed each one's place, with an exception for each guess that had failed.

**The rule.** A request waits only if more are waiting than its rivals could account for. One that is known to have a seat is nobody's rival. Once anything later has been served, all others are rivals. Until then only later ones are, and those seen to hang back, and a probe is sent behind it to try that order. Whatever does not wait may be running, and earns its time. That is taken back if it proves to have waited.

**Rejected.** Concluding only what holds in every order. Thirty requests that come together to eight seats would then all be in doubt, and plain overload would have no deadline. Taking doubtful requests back and sending them again would settle it, but restarts grammars and relies on a prompt abort. Neither was built.

**Tests.** tests/bridges/test_places.py, and core/engine/queue/oracle.rs, whose model engine knows the truth. The model found three mistakes in the first draft:

- Turns that were sent in one instant were ordered by ticket, though hits go first.
- Counting other clients' later arrivals missed those that came as another left. Now any change makes them all rivals.
- A request that was blamed by order, and then cleared by the probe, was taken for one that had been passed. That seated the real waiter.

**What is left.** Two bugs, each with a test of the model that is expected to fail: [unstreamed_request_waits_unseen](unstreamed_request_waits_unseen.md) and [answer_taken_for_the_request_it_passed](answer_taken_for_the_request_it_passed.md). The rule also overlooked [preemption](preempted_stream_cuts_running_answer.md).

**Cost.** A probe of one token, at most once a reading, while an engine has both waiting and unstreamed requests. Where the bridge sees a doubt it keeps the request, so more wait late than before, and far fewer answers are cancelled.

**A trial seated a request.** `test_an_unstreamed_request_that_is_slow_to_join_the_queue_waits_ten_seconds` failed in 2 of 40 runs. A reading caught a salt trial as it ran, and the rise was put down to the request that had yet to show. With nothing waiting it was then seated for good. A rise must now exceed the bridge's own requests, open or just ended: `a_trial_that_runs_is_not_taken_for_a_request_that_has_yet_to_join_the_queue`.

**One reading could hide a passed request for good.** `test_an_unstreamed_request_that_an_unstreamed_answer_has_passed_waits_ten_seconds` failed in 1 of 42 runs, when a reading fell between the answer's sending and its showing. A request that the total has no room for is now no rival of one that was passed. The fixes for the trial and for preemption first raised that to 5 of 42. So probes are allowed for only while nothing waits, and an answer is no rival of a request that is known to have been passed. `a_request_that_an_answer_has_passed_waits_whatever_one_reading_catches` has all three cases.
