# A request that was never sent earns its engine's freeze

**Found by** an independent test (by a model).

**How it shows.** The only engine, which has events, freezes for 8.5 s. At once a prompt of 360 tokens comes from another tenant than its last. The engine gets it after 10.6 s, and only then does the first token come. With two freezes of 6 s it took 13.3 s. A request of the engine's last tenant is refused at 9.3 s. Release 0.2.0 is as late with unstreamed requests, but refused streams in time, so for those this is a regression. We did not find its commit.

**Cause.** The job has its turn, and waits in the bridge for `confirm_process` and `admit`. `accrue` in `crates/engine/src/queue/progress.rs` counts that as its own time. After the thaw the bridge tries its engine again. The gauges count that trial, and its blocks are published, so `review` takes the job's time for proven. The prompt then passes for a large one, and the whole wait is set aside.

**Fix.** `review` proves nothing for a job that has its last turn and is still withheld.

**Cost.** Such a request is now refused at 9.3 s, as all others are, where its answer might have come just before ten seconds. For that reason the change was first taken out, but a late answer breaks a promise and that refusal does not. Each figure is from one run with a streamed request, and 13.3 s is the finder's.

| Freeze | Before | After |
|---|---|---|
| 6.5 s | Answered at 8.4 s | Answered at 8.6 s |
| 7 s | Answered at 9.1 s | Answered at 9.1 s |
| 7.3 s | Answered at 9.4 s | 429 at 9.3 s |
| 7.6 s | Answered at 9.8 s | 429 at 9.3 s |
| 7.9 s | Answered at 9.9 s | 429 at 9.3 s |
| 8.5 s | Answered at 10.6 s | 429 at 9.3 s |
| Twice 6 s | Answered at 13.3 s | 429 at 9.3 s |

**What that left.** The wait stayed in `own`, so the job's first real block still proved it, and slices wait in the same place. A second independent test (by a model) showed both on scripted engines (`unsent_wait_is_proven_by_first_block`). Prompts of 2.3 to 3.1 s were answered at 10.7 to 12.2 s, where 0.2.0 refuses in time, and sliced ones at up to 13.3 s. It did not show on live vLLM in 7 tries.

**Second fix.** The bridge now tells the queue when it sends each turn, a slice or the request itself. Until then the turn is not being computed, so neither its job nor those that wait for its blocks earn any time. If the engine stalls meanwhile, the job is advised to move like any other that has not reached it, and is not blamed.

**Tests.** `a_trial_after_a_freeze_earns_no_time_for_a_request_that_was_never_sent` and the two after it, which have a given clock. The second test's scripts were not run again.
