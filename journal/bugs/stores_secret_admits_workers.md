# A store's secret also admitted a worker

**Found by** a reading of the source, and repeated with a bridge that was given a store's secret file.

**How it showed.** Whoever controlled a store could join as a worker, read prompts and give any answer.

**Cause.** Every link proved the one secret, and a node named its own role afterwards.

**Fix.** Stores get a secret that is derived from the cluster's: a key of their own, and the seed of block keys, so stored blocks stay valid. A greeting says which secret a node has, and
both ends prove the weaker. A router lets such a peer join only as a store, and say nothing that routers say to each other. No worker or router takes one for a router. `up` and the manifest give stores only
that, and `quillpath store-secret` prints it. A store with the whole secret still works, and warns.

**Rejected.** Asking workers for the block secret: routers do not have it, and nor do most bridges.

**Tests.** `tests/clusters/test_secrets.py`, and one in `link/tests.rs`. They replace a test that gave router, store and bridge one file and wanted the bridge refused, which would refuse every bridge.

**Cost.** One more file. A store still passes the ledger on, so whoever controls one can empty caches or disturb names, and it shares the admin token.
