# A fresh engine without counters was refused

**Found by** an independent test (by a model).

**How it showed.** A fresh vLLM with `--disable-log-stats` answered 503, and so did the embeddings of llama.cpp with `--no-slots`.

**Cause.** An engine that gave no count was taken for a used one whose past could be hit.

**Fix.** That vLLM still counts HTTP requests, and is unused if none of them computes. An engine with no count at all is tried: if a prompt gains nothing when it is repeated under a new salt, in reported hits or else in time, its own cache shows nothing of its past. llama.cpp's embeddings and rankings get the same trial.

**Rejected.** A recent start time is no evidence, since a prompt takes milliseconds. So an engine that counts nothing and is seen to ignore salts still needs the operator's word, and llama.cpp with neither `/slots` nor `/metrics` completes without its cache. Fresh and used ones give the same pages.

**Test.** `test_an_engine_that_counts_no_prompts_serves_one_tenant_if_a_stranger_gains_nothing` and `test_vllm_without_statistics_shows_its_use_by_its_http_requests` in tests/test_engine_past.py. What remains is an expected failure in tests/test_open_histories.py.

**Cost.** Seven or more prompts for each run of such an engine. Timing misses a cache that saves under a fifth of a long prompt's time. Like a count of zero, the trial [says nothing of a cache behind the engine](cache_behind_outlives_every_record.md) that is written late.

**Closed.** [An owner is declared](../declared-owners.md), and no past is rebuilt. The tests are in tests/tenants/test_engine_owners.py.
