# A brief freeze of every engine refuses requests at once (open)

**Found by** the seeded mix of stalls, on a starved host.

**How it shows.** The only engine is frozen for 5 s. A request that had just been sent to it gets a 503 after 2 s, where a direct client would have had its answer after 5 s.

**Cause.** After 2 s of silence a bridge gives up the requests that have no token, so that they go elsewhere. A router that has no worker refuses any new request that is over a second old, so that its client can try another.

**Why it is open.** A router would have to tell a silent engine from a dead one, and wait only for the first. Bridges report both alike. The refusal is quick, and safe to retry.

**Test.** `test_a_request_outlasts_a_brief_freeze_of_the_only_engine` is expected to fail.
