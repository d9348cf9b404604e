# A split SGLang's pair is cut

**Found by** an independent test (by a model), on scripted engines.

**What happens.** A prefiller and a decoder are both healthy, but packets between them are dropped. Each request that gets this pair is refused at its deadline, although another prefiller could have served it. A retry goes to the same prefiller if that holds its prompt.

**Cause.** A request leaves its source only if that engine has stalled, and no health is kept for a pair. A decoder cannot compute the prompt itself, as vLLM's does.

**Likely fix.** The prefiller's `prefill_bootstrap_queue_reqs` counts the requests that have met no decoder. Its bridge could give those up in time for another pair, and routers could remember the pair.

**Test.** `test_sglang_tries_another_prefiller_if_a_pair_never_meets` is expected to fail.
