# An engine outlives every record of its one tenant (open)

**How it shows.** An engine that cannot keep tenants apart has served one. The routers lose their folders, and so does the bridge. The next tenant to come gets the engine, and can hit the first one's prompts.
A pod's record is a Lease that goes with the pod, so the same holds for a cache behind pods once the old pods have gone, or before their bridge has spoken.

**Cause.** Nothing that is left knows of the first tenant. To the new nodes the engine looks like one that somebody has tried by hand, which must be served.

**Why it is open.** [The first tenant](../first-tenant.md#a-record-that-outlasts-the-routers) weighs six places for the record, and two were built. Each only adds one more thing that must be lost.
The one cure that needs no record is to empty the engine before its first claim. With default flags neither llama.cpp nor vLLM allows that, and no engine can empty a cache behind it.
Sending llama.cpp `cache_prompt: false` until a tenant has its own prefix there does not help, since the tenant can then probe beyond that prefix.

**Tests.** Two are expected to fail, in tests/test_first_tenant.py and tests/test_pods.py.
