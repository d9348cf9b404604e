# A returning cluster hit another tenant's prompts

**Found by** an independent test (by a model).

**How it showed.** `up` ran before one llama.cpp with one `--dir`, then another, then the first again. The first tenant hit 69 of the second's 70 tokens.

**Cause.** A history was kept by address, and stayed whole through any time without a bridge.

**Fix.** A history has a mark: the engine's process and, after a clean stop, its count of prompts. The next bridge compares that with a reading from before its own first prompt. It waits for its routers' ledger first, since its folder may have an older mark than another bridge left. Reading the code also showed that engines on the loopback of different hosts shared one history, so the key of those now includes the host's name. [A killed bridge](killed_bridge_misses_other_users.md) may leave no count.

**Test.** `test_nobody_hits_what_an_engine_cached_while_its_bridge_was_away` and `test_an_engine_that_nobody_else_has_used_keeps_its_cache` in tests/test_engine_past.py.

**Cost.** Such a bridge stops about 0.1 s later, and up to 6 s if the engine or a disk hangs. A bridge of 0.2.0 counts as another user, so an engine needs a restart after a rollback and a second upgrade. So does one on loopback whose host is renamed.
