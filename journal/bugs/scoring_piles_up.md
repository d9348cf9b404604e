# Requests that cannot hit piled up at the holder of their opening

**Found by** an earlier independent check of engines (by a model).

**How it showed.** Sixteen requests with `prompt_logprobs` shared an opening. All went to one of four idle engines, which computed each in full, and they took 16 s where 4 s would do.

**Cause.** vLLM reads nothing from its cache for a request that scores its prompt. Routers and bridges counted on a hit.

**Fix.** The prompt says that it cannot hit, by vLLM 0.32's own rule: `prompt_logprobs`, or `echo` in a chat or with `logprobs`. A router then looks up no keys for it. Its bridge expects no hit, has no job wait for its blocks, and does not slice it, since slices would be computed twice. What it leaves in the cache is still credited.

**Test.** `test_requests_that_cannot_hit_are_not_sent_to_the_holder_of_their_opening` and `a_request_that_scores_its_prompt_cannot_hit_in_an_engine`.

**Cost.** Two lookups of fields in every body, and a byte in each relayed order. The rule is applied to every kind of engine, so one that ignores those fields loses such a request's hit.
