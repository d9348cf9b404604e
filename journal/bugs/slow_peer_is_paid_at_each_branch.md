# A slow peer costs 3 s at each branch of a shared prefix

**Found by** an independent test of the fixes to waits (by a model).

**How it showed.** Two streams with a common opening left a frozen worker. The peer that held their prompts sent 40 KB/s.
The longer stream ended in an error, though the store could have given it everything in 2.7 s.

**Cause.** The [limit on a peer's lag](slow_peer_holds_request.md) belongs to one job's fetch, and only one job fetches a
shared block. The other waits out that job's 3 s, and where they part it turns to the same peer with no lag counted.

**Fix.** None yet, for want of time. The worker would have to remember a slow peer for all its jobs.

**Test.** `a_slow_peer_costs_three_seconds_only_once_where_prompts_branch` in `worker/tests/waits.rs` is expected to fail.
