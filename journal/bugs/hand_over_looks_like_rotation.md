# A hand-over to a revoked key that reads just like a rotation gives it the cache

**Closed** by [declared identity](../identity.md). Other keys give another id, and an entry that reads exactly as before is that tenant again, which is now the documented rule. `test_other_keys_never_reach_a_cache_whatever_a_router_saw` in `tests/tenants/test_holders.py` and the [histories](../identity.md#the-histories) test it. What follows is from before that.

**Found by** the [seeded histories](further_seeds_find_leaks.md). It is what is left of them.

**How it shows.** The file goes "A, AB, A, B", so the name is handed to a key that it once had. B gets the cache if no router reads the second A after hearing of AB. It also does if the routers that read it have all been stopped,
and a new one starts on a stale AB before it reads B.

**Why no fix is possible.** In the first case every node is told just what it is told in the rotation "A, AB, B", with a router that stopped at A. In the second it is told what it is told in "A, AB, A, AB, B",
a rotation that is retried by a roll-out. Files carry no order, and no file was stale in either twin. Both are plain use, which must keep the cache. A new holder whose keys the name has never had is not affected.

The same goes for "A, B, A" if the router that read B had not heard of A's first request. Let that request come after the last edit, at a router that is cut off: every node is told the same, and the cache is the holder's own.
A gets only what it sent itself. An id that covered a router's earlier readings would differ between routers that race for a first request, and the first holder would be reached all the same once they met.

**Cost.** None, since nothing was changed.

**Test.** `a_revoked_key_is_a_strangers_after_a_stale_file_though_its_witness_has_stopped` in `crates/core/src/ledger/tests/lags.rs`, and `a_key_that_gets_its_name_back_starts_empty_though_its_first_request_went_unheard` there. Both are expected to fail.
