# A whole response lacked fields that were not null

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** vLLM's `routed_experts` and SGLang's `metadata` were gone from chats and completions.

**Cause.** Whether to [fold](../folding.md) went only by the request. These fields come from the engine's flags or are always there, and no stream has them.

**Fix.** The bridge looks at the whole responses to its own completions, which every run gives before it serves. If one has a field that is not null and not known to be in streams, nothing is folded for that engine. Copying a trial's `metadata` into folds was not done, since weights can change while an engine runs. This follows the sources of vLLM 0.36 and SGLang 1.0.2. The fix was not run on a live engine.

**Cost.** SGLang 1.0 always gives `metadata`, so none of its responses is folded any more. Each counts as begun once it has a seat, as its chats with tools already did. So one that is sent to a hung or slow SGLang is kept, and no longer refused at ten seconds. The scripted SGLang of most tests gives no `metadata`, and is still folded.

**Test.** `test_a_field_that_streams_lack_reaches_the_client`.
