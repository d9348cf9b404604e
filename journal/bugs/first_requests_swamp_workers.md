# Many tenants' first requests got everybody refused

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** 20,000 tenants each sent one token, 800 a second. After about 10,000, requests got 429 at 9 s. 9bb35fe answered all.

**Cause.** Each first request changes the ledger. Nodes compared what is retired with a copy that was renewed only when it differed, so it shared no shard, and every change walked every tenant.
A worker did that on the thread that takes its orders. Routers and stores also wrote the whole ledger without rest.

**Fix.** The copy is renewed at every comparison. After a save, a node rests for 20 µs for each tenant, up to a second.

**Cost.** With 50,000 tenants or more, a change reaches the disk up to a second later, and a purge takes that much longer to be confirmed.

**Test.** `test_many_tenants_first_requests_get_nobody_refused` in `tests/clusters/test_large_ledger.py`.
