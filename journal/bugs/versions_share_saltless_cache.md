# Two versions shared a cache that ignores salts

**Found by** an independent test of clients and connectors (by a model).

**How it showed.** New weights answered from the old ones' blocks, in a cache behind both engines that their bridges had found to ignore salts.

**Cause.** Only the salt keeps versions apart.

**Fix.** An engine with `--weights-version` that is `backed`, or is `ignored` and has not denied a cache behind it, serves nobody without `--trust-engine-cache`.
llama.cpp has only its own cache, and is exempt. An `unproven` engine is not asked what lies behind it.

**Test.** `test_two_versions_never_share_a_cache_that_lies_behind_both`.

**Cost.** Such fleets need the flag, and a cache for each version.
