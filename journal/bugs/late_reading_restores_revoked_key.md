# A late reading of a key's addition undid its revocation

**Found by** an independent test of the [trails](revoked_key_inherits_cache.md) (by a model).

**How it showed.** The file went "A, AB, A, B", and one router read every step. Another read AB after the revocation, and then B. B hit the prompts of A.

**Cause.** A change that could be the newest counted as that, which made the trail "A, AB, A, AB, B". That accounts for the broken one.

**Fix.** Taking a repeated list for a new edit can hide a revocation, and so can taking it for a late reading. So a holder keeps its trails under both readings, and keys must pass both.

**What was weighed and dropped.** Marking the late step as a guess that adds no key leaves a tenant cold for good after routers have merely read every step late.

**Cost.** Twice the trails.

**What is left.** A router with an empty folder still takes its file for the newest, since [roll-outs](rolled_back_rotation_loses_cache.md) need that.

**Test.** `test_a_late_reading_of_a_keys_addition_does_not_undo_its_revocation` in `tests/tenants/test_holders.py`, and its namesake in `crates/core/src/ledger/tests/lags.rs`.
