# A brief freeze of every engine refuses requests at once

**Found by** the seeded mix of stalls, on a starved host.

**How it shows.** The only engine is frozen for 5 s. A request that had just been sent to it gets a 503 after 2 s, where a direct client would have had its answer after 5 s.

**Cause.** After 2 s of silence a bridge gives up the requests that have no token, so that they go elsewhere. A router that has no worker refuses any new request that is over a second old, so that its client can try another.

**Fix.** A dead engine refuses connections and a frozen one does not, so the bridge can tell them apart. For the first 9 s of a silence it reports that its engine is down but may wake.
Routers use it as a last resort, as they do a stalled one. Requests wait in the bridge, and move as soon as another engine can take them.

The fault check then found credit 9 s into a freeze: a router counts a long prompt that it has just sent as work in flight. It no longer does so at a last resort.

**Cost.** If every engine's host vanishes, clients get their refusals after up to 9 s and not 2.

**Test.** `test_a_request_outlasts_a_brief_freeze_of_the_only_engine`, which sends requests throughout the freeze.
