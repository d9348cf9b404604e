# A bridge did not follow a change of its engines' key

**Found by** an independent test (by a model).

**How it showed.** Every request got 503 until the bridge was restarted.

**Cause.** The file was read only at the start.

**Fix.** After a 401 or 403 the file is read again, and the request is repeated if it holds another key. Each engine keeps the last key that it took, so engines can change one by one.

**Test.** `test_a_bridge_follows_a_change_of_its_engines_key`.

**Cost.** With a key, a request's body is kept until its response begins.
