# The seeded mix of stalls now and then refuses a plain request (one cause fixed)

**Found by** `test_whatever_an_engine_answers_directly_is_answered_through_a_router[2]` in `tests/bridges/test_stalls.py`, in a full run of 0662a57 with a debug build on a quiet machine.
One plain stream of 30 tokens got "the workers that were tried did not answer in time", although round robin answered it.

**Tracing it.** Its seed cannot replay it, since it runs on real clocks. But a run mostly sleeps, so three or four fit on one core. About 170 runs, most of seed 2, logged when each request reached which engine,
and 100 of them also each decision of the request's state machine, with every engine's predicted wait. Refusals were rare, so the near misses were read too: streams that began after 6 s or more.
The simulator was not needed. Runs in which the host stood still lost dozens of requests, and were set aside.

**Wrong guesses.** It had looked like [a request behind a second ask](second_ask_blocks_next_request.md). No trace showed that.
Then a wait of 8.3 s at a stalled engine's bridge was taken for the cause below, but it came again after the fix. It is probably the last item on this page.

**Cause.** A request held every engine that it had left against that engine, until its first token. In seed 2, all three engines stall within two seconds, for 2.5, 2.5 and 12 s.
A request that comes then can leave a short stall, and end in a longer one. In one trace it sat in a stalled engine at 8.1 s, while the engine that it had left predicted 0.3 s.
In another, on a starved host, a request had left all three engines, and was refused while two predicted 0.1 and 0.4 s.
The refusal itself never came again on a sound host, so that this was its cause is inferred from the near miss.

**Fix.** A request that leaves a stalled engine may go to any that takes steps, unless it is still open there or may have harmed it. Whether an engine has stalled is a fact that its bridge reports, so the request need not remember it.
A request that waits for a seat still does not go back, or it would swing between two full engines.

**Cost.** None on the path of a request that does not move.

**Test.** `a_request_goes_back_from_a_stalled_engine_to_one_that_has_recovered` in `crates/routing` fails without the fix. The mix itself is unchanged. With the fix, 42 runs of seed 2 lost nothing, but about as many without it lost nothing either.

**What the traces also showed.** These gave waits of up to 9.3 s, and no refusal on a sound host:

- After a slow step, a bridge predicts waits of 7 to 20 s for a few seconds. Requests in another engine's stalled queue then stay there for 3 s longer than they need to.
- A bystander that is in two stalls in turn may be the cause of both, and so [asks no third engine](bystanders_follow_slow_request.md).
- A prompt of 11,000 tokens twice waited out a whole stall without asking another engine. A pace that was learnt from slow steps probably made it look large, so that the silence passed for its own compute.
