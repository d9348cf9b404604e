# A purge never ended if one engine was the only node

**Found by** an independent test (by a model).

**How it showed.** After the documented steps, a purge still exited with 1, both with the bridge stopped and with it back on an empty llama.cpp.

**Cause.** A purge needs one node's word, and an engine with a tenant never gave it.

**Fix.** An engine that was forgotten, has been found unused, has no cache behind it and has had no request since confirms.

**Test.** `test_an_emptied_and_forgotten_engine_confirms_purges_until_it_is_used`.

**Cost.** None.

## Engines that cannot show that they are empty

**Fix.** After `POST /emptied` with no request open, a bridge confirms purges until it admits the next request.

**Rejected.** Letting a purge succeed with no node's word once an engine has been forgotten, as the expected failure asked. Workers are not listed, so a router that is cut off from all of them would then confirm too.

**Test.** `test_an_engine_with_a_cache_behind_it_confirms_purges_while_it_is_emptied`, in place of that expected failure.
