# With split prefill, a flood delays other tenants

**Found by** an independent test (by a model), on scripted engines that compute 4,000 tokens a second.

**How it shows.** One tenant sends prompts of 1 s at three times the compute of the one prefiller. Another asks for a fifth of it, and waits 4 s at the median. Beside one engine with no role it waits 1.2 s.
It had 1 of 48 requests refused, and 19 of 60 when it asked for half.

**A wrong guess.** That a split request's second pass through the door was paced as new work. Logs of each arrival show that the quiet tenant's requests reached the prefiller within 0.3 s, and the decoder within 0.7 s.

**Cause.** The scripted decoder computed every prompt that it should have copied, at 4,000 tokens a second and one at a time. The wait was in there. With copies at 100,000 tokens a second and the product unchanged, the quiet tenant waited 1.0 s at the median and 2.0 s at most, in 40 requests. Asking for half, it waited up to 2.6 s, and none of 20 was refused.

**What holds.** Bridges do not ration copies. Over a link that is slower than the prefillers' compute, copies queue in the engine in order of arrival. Splitting does not pay there anyway.

**Fix, in part.** In a flood's first seconds a request also waited for a whole prompt, since [a new bridge sliced none](quiet_refused_as_engine_flood_begins.md). On vLLM it now does.

**A second cause on vLLM.** The quiet tenant still waited about 5 s as a flood began, in half of the runs. Until an engine has seen a second tenant, its slices last 2 s.
A split request waits behind three of them: at the prefiller, for its copy and for its answer. An engine that has a role now gets slices of 0.5 s at most, and the test passed 20 times of 20.

**Cost.** A lone cold prompt on such an engine pays the engine's latency four times as often.

**Tried for slow copies.** A shared decoder's bridge timed its copies, and gave the engine one long copy at a time. The quiet tenant's longest wait fell from between 6.0 and 9.3 s to between 3.3 and 6.2 s, but all eight runs missed the limit of 3 s.
One copy of the flood's, and the slices that the decoder computes itself, still come before each of the request's two calls. It was not kept, since a copy that hangs would also hold up those from sound prefillers.

**Given up** on slow copies after that attempt, and on SGLang. Its prefiller caches nothing of a request that has no decoder, so a slice would need one, and would copy the whole prefix again each time.
Without slices, a bridge cannot get a request past a prompt that the engine has begun.

**Tests.** `test_a_quiet_tenant_waits_for_no_whole_prompt_as_a_flood_reaches_a_split_pair` in `tests/overload/test_fairness.py` passes on vLLM, and is expected to fail on SGLang. `tests/models/test_split_overload.py` has slow copies, and is expected to fail.
