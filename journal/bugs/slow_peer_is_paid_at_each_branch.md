# A slow peer costs 3 s at each branch of a shared prefix

**Found by** an independent test of the fixes to waits (by a model).

**How it showed.** Two streams with a common opening left a frozen worker. The peer that held their prompts sent 40 KB/s.
The longer stream ended in an error, though the store could have given it everything in 2.7 s.

**Cause.** The [limit on a peer's lag](slow_peer_holds_request.md) belongs to one job's fetch, and only one job fetches a
shared block. The other waits out that job's 3 s, and where they part it turns to the same peer with no lag counted.

**Fix.** The 3 s belong to the job, and not to one fetch. A job that waits for another's fetch takes on its lag, up to
its own age, and an older job that takes the fetch over starts from the lag of those that were there. The separate rule
that a lag of 1.5 s barred a second peer is gone.

Having the worker remember a slow peer was weighed and not built. The slow link may be the worker's own, and then the
next branch would pay again at another peer.

**Tests.** `a_slow_peer_costs_three_seconds_only_once_where_prompts_branch` and
`a_slow_peer_is_not_paid_again_when_an_older_job_takes_over` in `worker/tests/waits.rs`.

**Cost.** A job that has waited out a slow peer reads the rest from the store, even if its own plan names a sound one.
