# A cache behind engines outlives every record (open)

**Found by** an independent test (by a model).

**How it shows.** Engines with a cache behind them that ignores salts are restarted, and every ledger is lost. The next tenant to come can hit the first's prompts in that cache.

**Cause.** An engine's counters show that its process is unused, and say nothing of what lies behind it.

**Why it is open.** The only cure is to refuse every such engine until the operator vouches for it, and `up --engines` must be enough before engines that have just started.

**Test.** One in tests/test_pods.py is expected to fail.
