# A purge passed a mixed engine whose bridge was lost

**Found by** an independent test (by a model).

**How it showed.** A purge failed while a mixed engine's bridge ran, and succeeded once that was killed.

**Cause.** The ledger listed only an engine's one tenant, and not that it might hold anyone's prompts.

**Fix.** [The list of engines that cannot forget](purge_passes_stopped_bridge.md) has both.

**Test.** `test_a_purge_fails_while_the_bridge_of_a_mixed_engine_is_lost` in tests/test_engine_history.py.
