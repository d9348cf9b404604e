# A running answer was handed back for a request that the engine was passing over

**Found by** CI, which refused a submission when `test_an_unstreamed_answer_that_has_passed_a_waiting_request_is_kept[False]` got a 429 after 9.3 s. It repeated in 1 of 40 runs, and in 25 of 40 when the first request was sent within 0.15 s of a probe.

**Cause.** The product was at fault. The engine's seats were unknown, and it kept the first request waiting. If one reading showed both a step and that request, the bridge allowed that the step had freed a seat for it, and so did not set it aside.
The next probe passed it, but that counted only at a reading with nothing running. By then the second request ran. The gauges said one running and one waiting, only one seat was proven, and the bridge gave it to the older request.

A real engine would have dropped the cancelled answer and been sent it again. The scripted one goes on with it, so it seemed full until the deadline.

**Fix.** A request that is served after an open one has either run beside it or passed it. Either way the open one leaves a seat, and `Queue::is_in_the_way` now counts that seat. The forced trigger then passed 60 of 60 runs. The test that failed is unchanged.

**Test.** `a_request_that_a_probe_has_followed_takes_no_later_answers_seat`. Its second half is the control, with no probe.

**Cost.** If memory runs out after the probe, one more unstreamed request can stay in the engine's queue.

**Rejected.** Ignoring a step that came in the same reading as the request. In an engine with one seat that request may really be in a slow first step, and the next would then wait unseen.
