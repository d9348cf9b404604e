# A router that came back erased a live tenant's cache, or revived an ended one

**Found by** an independent test of the [holders](name_handed_over_between_reads.md) (by a model).

**How it showed.** A router and a store were down while a key was rotated in two steps. On their return the store erased the tenant's blocks, and
took none of them again. In the other form, a router slept through "A, B, AB". It added B to A's holder, and B then hit A's prompts.

**Cause.** The router took the difference between its old file and the new one for one edit, and one router's word was enough to erase. And a store was told what is
retired only while something was, so it never heard that nothing was any more.

**What failed.** Such an edit was held back for 3 s, for the ledger to catch up. A longer cut brought both forms back.

**Fix.** The edit goes into the holder's [trails](revoked_key_inherits_cache.md) at once, and only puts the cache out of reach. Erasing it needs every trail to be broken, and the consent of
every router to just those trails. A router withholds that while its own readings overlap. The ledger lists routers by address, and one that stops strikes itself off.
A node is told of every change in what is retired.

**What was weighed and dropped.** Taking a refused connection for a router that has gone lets the first machine of a staggered restart erase.

**Cost.** While a router that was killed stays away, a hand-over is erased an hour late. After that hour a cut can still cost a tenant its stored blocks. Deleting an entry and `purge` do not wait.

**Tests.** `crates/core/src/ledger/tests/lags.rs`, and in `tests/tenants/test_tenants.py`, `test_a_router_and_a_store_that_slept_through_a_rotation_erase_nothing` and
`test_a_store_that_is_cut_off_with_a_router_that_missed_a_rotation_erases_nothing`.

**A second form.** An independent test of the trails (by a model) found that a router whose saved ledger had no other router's seat took itself for the only one, and erased at its first reading. It now counts
consents only while it has caught up with its nodes and one of them answers. `test_a_router_that_stopped_last_and_missed_a_rotation_erases_nothing` in `tests/tenants/test_holders.py` shows it. A router that is cut off
together with nodes that have never heard of the others still cannot know of them.
