# A swap went unseen if the engine gave no start time

**Found by** an independent test (by a model).

**How it showed.** A proxy swapped a sound engine for one that ignores salts, and tenants shared its cache until the next trial.

**Cause.** Where there was no start time to compare, the process counted as the same.

**Fix.** SGLang's process is known by its random seed, version and command. Any engine that names no process gets a short prompt under two salts before each change of tenant. If its answers show no hits either, as on vLLM with several API servers and default flags, its count of prompts must not have fallen. That last check misses a replacement with the same counters and a higher count.

**Test.** `test_a_pass_ends_when_a_proxy_swaps_the_engine` in tests/test_engine_history.py.

**Cost.** Each change of tenant waits for `/server_info` on SGLang, or for two or three short prompts. Waiting requests share one check. This was not timed on a live SGLang.
