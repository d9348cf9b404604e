# Files that lag by two steps or more swell the ledger

**Found by** an independent test of the [trails](revoked_key_inherits_cache.md) (by a model).

**How it showed.** Six routers each read every step of ten rotations, up to three steps apart. The ledger of 100 tenants grew to 15 MB, where 505a473 had 0.26 MB. Within one step it stays small.

**Cause.** A late list [may be a revocation](second_rotation_with_lagging_file_loses_cache.md), so the cache is out of reach until the late router catches up, and a request meanwhile begins another holder.
In one such run a tenant had 14 living holders, with up to 10 trails each. Every later step is added to all of them.

**First weighed.** Not counting late lists brings the leak back. Removing a holder while an earlier one is reached by the same keys would stop its growth, and would erase the cache that is used
whenever the earlier one is in doubt again. A safe cure is to cut off the opening of the trails once every router has passed it, which needs their consent as an erasure does.

[Joining forks](quick_edits_lose_cache.md) does not cure it, since a step that brings a key back must fill no gap. Under quick edits such forks also pass the limit on trails, and the cache is lost.

**Fix.** With [one trail of claims](../holders-trail.md), a holder has one claim for each list that routers have now. A holder that was begun during a doubt is closed once all agree on the earlier one again.

**Cost.** That of the trail of claims. What a tenant cached during the doubt is lost when that holder is closed.

**Tests.** `ten_rotations_beside_files_that_lag_leave_a_small_entry` in `crates/core/src/ledger/tests/lags.rs`, and `so_they_do_if_routers_files_lag` in `races.rs` beside it.
