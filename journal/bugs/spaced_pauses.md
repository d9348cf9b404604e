# A job never left a worker whose pauses were over 2 s apart

**Found by** an independent test of clients' records (by a model).

**How it showed.** A worker stood still for 1.6 s and ran for 2.3 s, in turn. An unstreamed answer of 30 s and a prompt of 250,000 tokens each got 429 beside an idle worker.

**Cause.** A long pause [counted only within 2 s of the last](long_stalls_look_healthy.md), so the worker reported its full pace. Shorter pauses counted, but were forgotten
before the next, and a lagging answer is judged by the report from before the pause.

**Fix.** After two pauses of 0.25 s or more that are at least 2 s apart, a worker reports at most the share of that cycle for which it ran, for two more cycles.
An answer that has lost half of its deadline moves to a worker that is a hundredth faster, where it [needed a twentieth](slightly_slow_worker_keeps_long_answer.md).

**Rejected.** Counting every long pause in the short average. A worker would look half as fast just after each, however rare they were, and its streams would all move.

**Tests.** `test_a_job_leaves_a_worker_whose_pauses_are_seconds_apart` in `tests/routing/test_moves.py`, and the one in `scheduler/meter.rs`.

**Cost.** After two such pauses a worker looks slower for a while: at worst half as fast for 8 s.
