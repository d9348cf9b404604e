# With split prefill, a flood delays other tenants

**Found by** an independent test (by a model), on scripted engines that compute 4,000 tokens a second.

**How it shows.** One tenant sends prompts of 1 s at three times the compute of the one prefiller. Another asks for a fifth of it, and waits 4 s at the median. Beside one engine with no role it waits 1.2 s.
It had 1 of 48 requests refused, and 19 of 60 when it asked for half.

**A wrong guess.** That a split request's second pass through the door was paced as new work. Logs of each arrival show that the quiet tenant's requests reached the prefiller within 0.3 s, and the decoder within 0.7 s.

**Cause.** The scripted decoder computed every prompt that it should have copied, at 4,000 tokens a second and one at a time. The wait was in there. With copies at 100,000 tokens a second and the product unchanged, the quiet tenant waited 1.0 s at the median and 2.0 s at most, in 40 requests. Asking for half, it waited up to 2.6 s, and none of 20 was refused.

**What holds.** Bridges do not ration copies. Over a link that is slower than the prefillers' compute, copies queue in the engine in order of arrival. Splitting does not pay there anyway.

**Fix, in part.** In a flood's first seconds a request also waited for a whole prompt, since [a new bridge sliced none](quiet_refused_as_engine_flood_begins.md). On vLLM it now does.

**What is left.** An SGLang that has a role is never given slices, and slow copies still queue in order of arrival.

**Tests.** `tests/test_split_overload.py` has slow copies, and may pass or fail. `test_a_quiet_tenant_waits_for_no_whole_prompt_as_a_flood_reaches_a_split_pair` in `tests/test_fairness.py`, on SGLang, is expected to fail. On vLLM it may pass or fail: in three of five runs on a crowded machine, the quiet tenant waited about 5 s.
