# A purge never ended if one engine was the only node

**Found by** an independent test (by a model).

**How it showed.** After the documented steps, a purge still exited with 1, both with the bridge stopped and with it back on an empty llama.cpp.

**Cause.** A purge needs one node's word, and an engine with a tenant never gave it.

**Fix.** An engine that was forgotten, has been found unused, has no cache behind it and has had no request since confirms.

**Test.** `test_an_emptied_and_forgotten_engine_confirms_purges_until_it_is_used`.

**Cost.** None.

**Open.** An engine that cannot show that it is empty still needs another node to confirm. That is an expected failure in tests/test_open_histories.py.

**Given up.** A bridge was made to confirm purges from `POST /emptied` until its next request. That [let a purge succeed with hits left](woken_bridge_still_says_emptied.md), and was taken back. Nor may a purge succeed with no node's word once an engine has been forgotten. Workers are not listed, so a router that is cut off from all of them would then confirm too.

**Closed.** `node forget` now ends [an engine's record](../declared-owners.md) while its bridge runs, and that bridge then confirms. The test is in tests/tenants/test_engine_owners.py.
