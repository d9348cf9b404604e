# A store that no worker could reach counted as healthy

**Found by** an independent test for lost data (by a model).

**How it showed.** A store's certificate came from another authority. It joined and was given half of all chunks, which nobody could send it.

**Cause.** Only a listener's certificate is checked, and routers dial no store.

**Fix.** A node checks its own certificate against its own `--cluster-tls-ca`, as its peers will, and refuses to start if that fails.

**Test.** `a_certificate_that_the_nodes_own_authority_did_not_sign_is_refused` in `crates/server/src/link/tls.rs`.

**Cost.** During a change of authority, a node must trust the one that signed its own certificate. A store that is out of reach for another reason is still not reported.
