# Quick edits that put keys back lose a tenant's cache

**Found by** an independent test of the [joining of forks](quick_edits_lose_cache.md) (by a model). Not in 9bb35fe.

**How it shows.** One key stays, and four others are suspended and put back, at 20 edits a second. Eight routers read one file. After 55 to 185 edits the cache was out of reach, in 4 runs of 5.

**Cause.** The holder had 33 to 58 trails, and is given up past 32. By the code, `Trail::joined` heals no fork that has a key's return in it.

**Fix.** With [one trail of claims](../holders-trail.md) there are no forks. A key that stays overlaps every claim.

**Cost.** That of the trail of claims: a few rotations beside a lagging or killed router start an empty cache.

**Tests.** `so_they_do_if_other_keys_are_suspended_and_put_back` in `crates/core/src/ledger/tests/races.rs`.
