# A cache behind engines outlives every record

**Found by** an independent test (by a model).

**How it shows.** Engines with a cache behind them that ignores salts are restarted, and every ledger is lost. The next tenant to come can hit the first's prompts in that cache.

**Cause.** An engine's counters show that its process is unused, and say nothing of what lies behind it.

**Fix, for pods.** The cache's tenant is also saved in a Lease that no pod owns, which costs one more read and write before a pod's first prompt.

**Given up, for other engines.** With every folder gone and a new process, a bridge sees just what it sees at a first start, where `up --engines` must be enough. A known prompt cannot be left in the cache as a sign: looking for it stores it, so sibling engines would bar each other, and it may be evicted before the tenant's prompts are.

**Test.** `test_a_cache_behind_pods_keeps_its_tenant_when_the_pods_and_every_ledger_are_lost` in tests/bridges/test_pods.py. One in tests/test_open_histories.py is expected to fail.

**Closed.** [An owner is declared](../declared-owners.md), and no past is rebuilt. The tests are in tests/tenants/test_engine_owners.py.
