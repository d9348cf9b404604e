# Several answers still reached llama.cpp, which counts one

**Found by** an independent test of the earlier fixes to accounts (by a model).

**How it showed.** By `n_cmpl`, by a batch that mixes text and ids, and when most of the model's engines were of another kind.

**Cause.** Answers were counted only from `n` and from batches that the router could read, and the check asked for the most common kind of engine.

**Fix.** `n_cmpl` counts, and so does every item of a list with no bare id. The check goes by the least trustworthy of the model's engines.

**Test.** `test_a_batch_that_the_engine_would_not_count_is_refused` and `test_so_is_one_for_a_model_whose_other_engines_would_count_it` in `tests/tenants/test_accounts.py`, with scripted engines.

**Cost.** With limits or a log, one llama.cpp among a model's engines has all its batches refused.
