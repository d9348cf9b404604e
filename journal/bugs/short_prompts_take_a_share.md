# One tenant's short writes took another's share of a store

**Found by** an independent test of the store (by a model).

**How it showed.** A tenant that held under half of a store lost 40% of its blocks to 60,000 prompts of one block each, although the store was never full.

**Cause.** Runs are bounded as well as blocks, but the victim was always chosen by its share of the blocks.

**Fix.** When runs are too many, a tenant with fewer than an equal share of them is passed over for the one that has the most.

**Test.** `one_tenants_short_writes_take_nothing_of_anothers_share` in `crates/core/src/store/tests.rs`.

**Cost.** A count of runs for each tenant.
