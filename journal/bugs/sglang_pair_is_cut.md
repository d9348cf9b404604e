# A split SGLang's pair is cut

**Found by** an independent test (by a model), on scripted engines.

**What happens.** A prefiller and a decoder are both healthy, but packets between them are dropped. Each request that gets this pair is refused at its deadline, although another prefiller could have served it. A retry goes to the same prefiller if that holds its prompt.

**Cause.** A request leaves its source only if that engine has stalled, and no health is kept for a pair. A decoder cannot compute the prompt itself, as vLLM's does.

**Fix.** The prefiller's `prefill_bootstrap_queue_reqs` counts the requests that have met no decoder. Its bridge reports one that has been put off so for 3 s, and has never been seen to run. If the decoder has had the ticket for 2.5 s, the request begins again at another prefiller, and at another decoder too if there is one. With only one prefiller it changes its decoder.

**Not built.** A timer in the router alone would also restart slow copies and long prompts. Remembering the pair would save later requests their 3.5 s, but needs a state for each pair, and a way to find that it has healed.

**Limits.** A request whose first token is predicted to take over about 4 s elsewhere may move too late. One that waits for its decoder's memory looks the same, and loses its place there once for each other prefiller.

**Tests.** `test_sglang_tries_another_prefiller_if_a_pair_never_meets` and the next. This has run only on scripted engines. The count was checked in the source of SGLang 0.5.23.
