# An engine outlived every record of its one tenant

**Found by** an independent test (by a model).

**How it showed.** The README's `up --engines` ran twice before one llama.cpp, each time with a new `--dir`. The second key hit all of the first's prompt.

**Cause.** An engine with no record counted as clean. [Two more records](../first-tenant.md#a-record-that-outlasts-the-routers) had been built, and each only added one more thing that must be lost.

**Fix.** Each engine has a `History`, whose default is "may hold anything". It begins when the engine shows that it has had no prompt, which the bridge asks before its own trials, or when the operator says so. Until then llama.cpp is sent `cache_prompt: false`, once a trial has shown that it obeys, and other engines answer 503. The notes and Leases that 0.2.0 wrote count as a beginning.

**Rejected.** Going cold only until a tenant has its own prefix there, since it could then probe beyond that. Emptying the engine, which neither llama.cpp nor vLLM allows with default flags.

**Tests.** tests/test_engine_history.py.

**Cost.** A llama.cpp that was used before has no cache until it restarts. Servers without counters need `--tenant` or `/emptied`. The ledger has up to 4,096 more entries. SGLang's counter was read from its source, and not tried live.

**Left.** [A cache behind the engine](cache_behind_outlives_every_record.md).
