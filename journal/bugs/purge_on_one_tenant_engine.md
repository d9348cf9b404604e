# On an engine that ignores salts, a purge locked its tenant out and was not true

**Closed** by [declared identity](../identity.md). The bridge is told the id by `--tenant-id`, so no ledger has to remember it. `tests/tenants/test_tenants.py` tests it. What follows is from before that.

**Found by** independent tests of tenants and of the connectors (by models).

**How it showed.** With llama.cpp, `purge` succeeded and the tenant then got 403 for good, even beside an engine that could serve it. Restarting the bridge
ended that, and the purged prompt hit. Salted requests were sent to that engine in the same way.

**Cause.** The bridge took every new generation for a new holder, confirmed the purge all the same, and told routers only the tenant's name.

**Fix.** Such an engine cannot forget, so its bridge says so when it confirms, and the purge fails and names it. The other nodes erase as usual. The
bridge bars another *holder*, and not the same one after a purge. Its offer says that it ignores salts, and whom it has served, and routers keep salted
requests and later holders away while any engine honours salts. If none does, the bridge words the 403.

A restart of the bridge still forgot the holder, and let the next one hit. So the ledger now notes whose prompts each such engine has had, under its bridge's name. A bridge cannot see whether an
engine's caches have been emptied, so another `--name` is the operator's word for that. A crash or a supervisor's restart never gives it.

**What cannot be fixed.** If every ledger is lost, or the bridge comes back under a new name by itself, nothing differs from an engine that has just been emptied and bridged.
`test_an_engine_without_salts_is_kept_from_the_next_holder_when_every_ledger_is_lost` in `tests/tenants/test_tenants.py` is expected to fail.

An engine need not say whether it has served anything. So a bridge with no record gets the same answers from a used engine as from a new one, unless it guesses a prompt. It must serve the new one, and cannot make the used one miss without changing the prompt.

**Considered, and not built.**
- An engine with counters shows that it has been used, but not by whom. A bridge with no record would have to refuse every engine that has answered anything, its own earlier trial included. That breaks the documented
  way to put a bridge before a running engine, and leaves the hole open where counters are off, as llama.cpp's are by default.
- A marker prompt that names the holder. llama.cpp's next request overwrites it, so a miss proves nothing.
- `cache_prompt: false` until the new holder has filled the cache. The engine reuses the longest opening that it has, so the holder's next prompt could still run on into a stranger's.

**Cost.** A purge of that tenant always exits with 1. Handing the engine over takes a new name for its bridge.

**Test.** `test_a_purge_fails_at_an_engine_that_ignores_salts_and_locks_nobody_out` in `tests/clusters/test_purges.py`, and the two that begin with `test_a_bridge_that_restarts` in `tests/tenants/test_tenants.py`.
