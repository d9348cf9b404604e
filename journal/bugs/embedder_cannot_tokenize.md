# `/tokenize` failed for a model that only embeds

**Found by** an independent test (by a model).

**How it showed.** It always got 503, from a healthy cluster.

**Cause.** A count asked for an engine that generates.

**Fix.** Counting is a task of its own, which any engine is asked for.

**Test.** `test_an_engine_that_only_embeds_tokenizes`.

**Cost.** None.
