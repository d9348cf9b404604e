# A pod with one tenant waits for the API server under its next bridge (open)

**Found by** an independent test (by a model), on a scripted API server.

**How it shows.** The API server is down, and a bridge of a group dies. Its pods that keep tenants apart go on under another bridge. Those with one tenant answer 503, naming the lease, until the API server is back.

**Cause.** A bridge reads a pod's Lease only once it has the pod, and sends no prompt before that.

**Why it is open.** The group passes on whom a bridge has served, but not whether a Lease said so. A pod that then still passed its trial has none, and a bridge of another group may have given it to another tenant since. The fix is to pass the Lease on too, which changes the group's messages. It takes two faults at once, and the refusal is safe.

**Weighed, and not built.** A digest of the Lease would fit in `Past`, to be used only when the API server does not answer. But a bridge reports that in its own time, so one that dies just after a pod's first request, as in the test, may have told nobody. The first request would have to wait for a mate's receipt.

**Test.** `test_a_pods_one_tenant_is_served_by_its_next_bridge_while_the_api_server_is_down` is expected to fail.
