# On an engine that ignores salts, a purge locked its tenant out and was not true

**Found by** independent tests of tenants and of the connectors (by models).

**How it showed.** With llama.cpp, `purge` succeeded and the tenant then got 403 for good, even beside an engine that could serve it. Restarting the bridge
ended that, and the purged prompt hit. Salted requests were sent to that engine in the same way.

**Cause.** The bridge took every new generation for a new holder, confirmed the purge all the same, and told routers only the tenant's name.

**Fix.** Such an engine cannot forget, so its bridge says so when it confirms, and the purge fails and names it. The other nodes erase as usual. The
bridge bars another *holder*, and not the same one after a purge. Its offer says that it ignores salts, and whom it has served, and routers keep salted
requests and later holders away while any engine honours salts. If none does, the bridge words the 403.

**What cannot be fixed.** A bridge cannot see whether such an engine's caches have been emptied. So starting it with `--tenant` is the operator's word that
they hold nobody else's blocks. Keeping the holder in the ledger would survive the bridge's restart, and would leave no way to give the engine to the next one.

**Cost.** A purge of that tenant always exits with 1.

**Test.** `test_a_purge_fails_at_an_engine_that_ignores_salts_and_locks_nobody_out` in `tests/test_purges.py`.
