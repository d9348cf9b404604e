# A stale file excused a hand-over to a revoked key

**Found by** an independent test of the [second trail](late_reading_restores_revoked_key.md) (by a model).

**How it showed.** One router read "AB, A, B". Another had a stale list with B, and skipped to B, which hit the prompts of A. The second router was new, or its list was one that the first
had skipped, or the holder had begun only after the revocation. In a fourth way no file lagged: the second router was stopped at AB, and started again at B.

**Cause.** Lateness was judged by whole lists. A step that brought back a dropped *key* was never in doubt, and the longer trail accounted for the broken one.

**Fix.** In the trail that takes repeats for late readings:

- A list that is added to another router's trail loses the keys which that has dropped, unless the reader's own trail dropped them too.
- A new router's list that brings a key back is marked, and fills no gap in another router's trail.
- A reading that a router has since replaced brings no key back when the router first meets the holder.
- A holder's trail opens with the keys that its router had read before the first request.

**Cost.** A tenant goes cold if only new routers read that a key is back, and another router skips to its being the only key.

**What that left.** Until a router that knew of the revocation reads the hand-over, the new router's file counts as the newest. So far every node has seen just what it sees when a key is
[put back as routers are replaced](key_put_back_at_new_router_loses_cache.md), which must keep the cache. A new router whose file is so old that it reads the key's addition as a change is believed for good.

**Second fix.** With [one trail of claims](../holders-trail.md), a stale file withdraws no claim of a router that has not stopped. [One case](hand_over_looks_like_rotation.md) stays.

**Tests.** `a_stale_file_does_not_excuse_a_hand_over_to_a_key_that_was_seen_to_be_revoked` and the next in `crates/core/src/ledger/tests/lags.rs`, and `test_a_new_router_on_a_stale_file_gives_a_revoked_key_no_cache` in `tests/tenants/test_holders.py`.
