# Kimi's id for a long tool's name came back garbled

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** An id of 53 characters grew to 86. A client that cuts ids at OpenAI's 64 sent back a piece of Base64, and the same one for two calls.

**Cause.** The router packed the whole of `functions.NAME:N`, and put the mark that unpacks it last.

**Fix.** If that would pass 64 characters, the id is only `N` under a mark of its own. The call that comes back has the name, and gives it to its result.

**Cost.** A router of 0.3.0 passes such an id to the model as it is, during an upgrade.

**Test.** `test_kimis_id_for_a_long_name_fits_openais_limit_and_comes_back`.
