# A killed bridge misses an engine's other users

**Found by** review.

**How it showed.** A bridge is killed, somebody uses its engine directly, and the bridge returns. Its tenant hits that prompt.

**Cause.** A killed bridge leaves no count, so the next cannot tell its last prompts from a stranger's. It notices only if the engine has also restarted.

**Fix, for an idle llama.cpp.** Its bridge records the count at each rest, and withdraws that before the next prompt. This costs two changes of the ledger, and the first request after a rest waits up to 0.2 s for one to be saved.

**Given up, for the rest.** Other engines are probed even while idle. A bridge that dies with a request open cannot know what that added to the engine's count: llama.cpp numbers every step, and the prompt may not have arrived at all. So a record that is written before each prompt does not separate the two cases either. Treating every crash as use by strangers would take the engine's cache, or the whole engine, from its tenant at each takeover.

**Test.** `test_a_bridge_that_is_killed_after_a_rest_knows_who_has_used_llama_cpp` in tests/test_engine_past.py. One in tests/test_open_histories.py is expected to fail.

**Closed.** [An owner is declared](../declared-owners.md), and no past is rebuilt. Without one nobody hits. With one, direct use of the engine is the operator's to prevent. The tests are in tests/tenants/test_engine_owners.py.
