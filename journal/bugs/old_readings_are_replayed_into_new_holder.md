# A router's old readings took a new holder from its key

**Found by** an independent test of the [trails](revoked_key_inherits_cache.md) (by a model).

**How it showed.** The file went "A, AB, B, A". What A cached before a second router had read the last step was lost.

**Cause.** That router entered its earlier readings "A, AB, B" in the new holder, since they begin with its key.

**Fix.** A router that stands by an earlier holder of the same ledger enters only its last reading in a later one, if that shares no key with it. Such a step admits nobody.

**Cost.** A router's readings from before a holder began are no evidence against that holder, so a cache of A may be taken for that of A's [next turn](late_store_misses_rotation.md).

**Test.** `test_a_name_that_goes_back_to_its_first_key_keeps_what_it_caches_next` in `tests/tenants/test_holders.py`.
