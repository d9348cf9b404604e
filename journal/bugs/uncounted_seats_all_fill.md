# Long answers take every seat of an engine that cannot be counted (open)

**Found by** [the fairness benchmark](../../docs/benchmarks/fairness.md#through-bridges). It is what remains of [an earlier bug](long_answers_refuse_quiet.md).

**How it shows.** An engine of eight seats neither tells them nor lets its bridge count them. One tenant sends ten long streams, and eight begin. A quiet tenant that the engine has served before then gets a 429 after 9.3 s. With `--engine-seats=8` it is answered.

**Cause.** The bridge learns such an engine's seats from its first queue. By then all are taken, and it cuts no accepted answer.

**What a fix needs.** Some way to learn the seats before they fill. The earlier page has what was tried and considered. Nothing new was tried.

**Test.** `test_a_quiet_tenant_gets_a_seat_beside_endless_answers_in_an_uncounted_engine`, whose case without the flag is expected to fail.
