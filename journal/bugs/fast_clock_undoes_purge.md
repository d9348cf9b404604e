# A fast clock undid a later purge or removal

**Found by** an independent test of lost data (by a model).

**How it showed.** A router ten minutes ahead purged a tenant, which then cached a prompt. With that router and the store down, another
router purged the tenant again. When they returned, the prompt hit.

**Cause.** A purge set the name's generation to the time, and the greater number won.

**Fix.** No clock is asked. A name has a count of purges for each router process, merged by the greater count. A cache's keys cover the hash of
all those counts, so every purge ends every cache that was begun without knowing of it. A block's owner carries 23 bits of that hash, and a node erases
what does not match. Comparing for equality, and not for order, also erases blocks from a ledger that has been lost.

A removal names a holder, and not a time, so it has no order to get wrong.

**Cost.** A cache that was begun after a purge by a router that had not heard of it is erased when it does. A purged name costs every node
about 400 bytes for good.

**Tests.** `test_a_purge_ends_a_cache_that_its_router_had_not_heard_of` in `tests/clusters/test_purges.py`, and `crates/core/src/ledger/tests/faults.rs`.
