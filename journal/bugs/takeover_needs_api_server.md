# A pod with one tenant waits for the API server under its next bridge

**Found by** an independent test (by a model), on a scripted API server.

**How it shows.** The API server is down, and a bridge of a group dies. Its pods that keep tenants apart go on under another bridge. Those with one tenant answer 503, naming the lease, until the API server is back.

**Cause.** A bridge reads a pod's Lease only once it has the pod, and sends no prompt before that.

**Fix.** A Lease never changes, so the bridge that reads it puts a digest of its tenant in the pod's history, and offers that to the routers before the first prompt. The next bridge finds it in the ledger.

**Rejected.** Passing it between the bridges of a group: one that dies just after a pod's first request may have told nobody.

**Test.** `test_a_pods_one_tenant_is_served_by_its_next_bridge_while_the_api_server_is_down`.

**Cost.** A pod's first request waits for one more write at the routers, for at most 2 s.
