# Checks that had been weakened

A review of 0.2.0 listed tests that had been eased. Each was restored, or replaced by one as strict. That found one bug.

| Check | How it was eased | What became of it |
|---|---|---|
| Answers while links break | 28c8b4b9 let the links recover between breaks | 3fbfe3dd put the ceaseless breaks back, beside the eased ones. Their five shapes passed ten runs each |
| The oracle's engine that is short of memory | 58f073cf declared its seats | It runs with seats declared and with them unknown, and passes |
| An answer beside a preempted stream | db92e441 declared the seats | A second test has unknown seats. It found [a bug](bugs/early_preemption_refuses_running_answer.md), which is open |
| An overload behind a woken router's backlog | 6ec7f774 moved its start from 1 to 2 s after the backlog to 2 to 3 s | It is pinned at 2.8 s. The old range cannot return, since nothing may be shed until an overload has lasted 2 s |
| A second try that does not catch up | 3ec9bc17 gave it 50 tokens in place of 40 | Both edges are pinned: it is open at 41, and cancelled at 42. That rule has not changed since it was written |
| A stream that goes back to a silent worker | 3ec9bc17 had the next worker give a token first | A second test has the first sequence of events. The silent try is still open then, so it must give the client the whole answer |
| A last token's lateness | bc2c8f8e let it wait for its batch among five answers, and 7fe0fac6 allowed that in the test | It leaves at once again, and the test demands that. Waiting [had saved](many-cores.md) 3% of routers' CPU and 4% of workers', which was not measured again |
| Hits in a slowed fleet of engines | It passed `may_breach=["tenants"]` | Removed. It excused nothing, since a later line failed on any breach |
| Hits as stores leave | It excused `service` and `harness` | Removed. Ten runs had no breach |

## The preemption test

Without its flag the old test fails, but its script is then no vLLM. It runs a request that was cancelled, and lets a new one pass those that wait.
So the second test uses the engine of `tests/stepping.py`, which has one scheduler, and now puts requests back.
Its first form preempted at once, and failed in 14 of 16 runs. That case is now a test on a virtual clock, which always fails. The form that first lets the bridge read the gauges passed 32 of 32.

## The slowed fleet was not steady

`bench/run faults --quick --bridged --only slow-fleet` never breached `tenants` in 34 runs. But 13 of them failed other checks, which its test has never excused, on a machine with two to five times as many tasks as cores.
In ten, one or two unstreamed answers took 10.02 to 11.21 s. In five, only 89.5 to 94.6% of requests were answered after the cold start, against 95%. No limit was changed.
0.2.0 passed 15 runs of 15, and answered at least 99.6%. It was [a regression](bugs/tenant_changes_overload_engines.md), and 21 runs of 21 passed after its fix.

## A second reading

An independent reader (a model) found the checks as strict as before, with three exceptions. The woken router's and the race's are pinned exactly, but at the eased values. The preemption test waits for five readings of the gauges.
And `test_a_request_that_returns_to_an_engine_saves_only_what_was_cached_before` still has the timing that 28c8b4b9 gave it.

## A second reading for 0.3.0

An independent reader (a model) found the changed tests as strict as before. One test that nobody had changed had become weaker.

| Change | Verdict |
|---|---|
| 846707b5 replaced the tests of Codex's exemptions | As strict. Every case that was let through must now be refused, and the three that use a router fail on the earlier binary. The search without a sandbox now has its message checked too |
| 44522b86 and 61cc48fc changed how three tests copy or move a router's folder | As strict, with no assertion changed. Each needs a router that serves without its store, which a plain copy or a rename still gives |
| 44522b86 left `test_a_router_on_a_backup_of_its_folder_hears_its_store_before_it_answers` alone | Weaker. Its copy keeps times, so it no longer tested the 2 s for which a router waits on a backup that shows nothing. It now runs with both kinds of copy |
| 5f42be19 waits a second in `test_a_request_without_a_token_goes_to_an_engine_of_the_other_kind` | As strict. Credit is promised after just that time. The wait comes before the fault, and the failing engine must still be asked first |
| 66a2284b, 6a4e206b, c883a2e6, fbdcf3ec, fad4b289, c9716245 and dded67bf made expected failures into plain tests | As strict. Their limits and assertions are unchanged |

## The last changes of 0.3.0

Another independent reader (a model) found these three as strict as before.

| Change | Verdict |
|---|---|
| 49f44ac1 samples a store as soon as a router stops crediting it | As strict. No rule or limit changed, and an added sample excuses a router only if the store lacks the blocks or does not answer |
| eb67c4ef made the test of a one-way cut a plain test | As strict, with the same cuts and the same 5 s. It fails on an earlier binary, and passes on 2a5729a4 |
| e85ccf54 made the test of a forgotten disk a plain test | As strict. Its cut is unchanged, and failed in 4 runs of 4 on 5f42be19. Its new case, a pause, passed all 4 there, so only the cut can be relied on to show that bug |

Both versions of the sampling were also run against a scripted store and router, 60 times for each case.

| Case | Breaches before | After |
|---|--:|--:|
| Credit is right, and the store keeps its blocks | 0 | 0 |
| Credit is right, and the store lacks them for 0.25 s | 10 | 0 |
| Credit is wrongly withdrawn for 0.35 s, or for good | 60 each | 60 each |
| Credit comes 2 s late | 60 | 60 |
| Credit is stale for 5.8 s, or for 7 s with a gap | 60 each | 60 each |
