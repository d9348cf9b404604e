# A bridge's restart freed an engine that had leaked

**Found by** an independent test (by a model).

**How it showed.** An engine served two tenants, failed a later trial and was barred. After its bridge was killed and restarted, one tenant hit all of the other's prompt.

**Cause.** That it had leaked and mixed tenants was only in memory. A failed health check could also pass for a restart of the engine.

**Fix.** Both are in the engine's [history](engine_outlives_every_record.md), in the ledger and the bridge's folder. Only counters that show a new process end them, or the operator's word if a cache may lie behind the engine. Most engines that honour salts need no entry, since having none is as strict. If a saved record says "one tenant", it is corrected on a disk before another's prompt is sent.

**Tests.** tests/test_engine_history.py, and those of engine/src/isolation.

**Cost.** Such an engine that has a cache behind it needs `POST /emptied`.
