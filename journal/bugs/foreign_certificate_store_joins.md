# A store that no worker could reach counted as healthy

**Found by** an independent test for lost data (by a model).

**How it showed.** A store's certificate came from another authority. It joined and was given half of all chunks, which nobody could send it.

**Cause.** Only a listener's certificate is checked, and routers dial no store.

**Fix.** A node checks its own certificate against its own `--cluster-tls-ca`, as its peers will, and refuses to start if that fails.

**Test.** `a_certificate_that_the_nodes_own_authority_did_not_sign_is_refused` in `crates/server/src/link/tls.rs`.

**Cost.** During a change of authority, a node must trust the one that signed its own certificate.

**Other causes.** A wrong `--advertise` or a firewall did the same. Now a worker dials each store when it joins, and again every second while its last dial has failed. After two failures it tells the routers, which call the cluster degraded and name the store. Routers do not dial for themselves, because a network may rightly keep them from the stores. That costs one more dial for each pair of a worker and a store. The store keeps its chunks, since workers must agree on where those belong. The test is `test_a_store_that_workers_cannot_reach_is_reported_until_they_can`.
