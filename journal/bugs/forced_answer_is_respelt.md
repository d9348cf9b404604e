# A forced answer comes back in more tokens (open)

**Found by** an independent test (by a model), on live vLLM 0.32. The cause is from a reading of the code.

**How it shows.** Four sampled streams with a penalty lost their engine after 80 of 160 tokens. One ended in an error, and three reported 160 tokens for texts of 89 to 146. Forced at the engine alone, a text of 50 tokens took 51 to 134.

**Cause.** `Request::continued` in crates/splice forces the earlier answer by its text. A grammar binds the text and not its tokens, so the sampler draws small pieces, and a penalty pushes it further that way. They count against `max_tokens` and in the usage. The scripted engines always spelt a forced text as before, so no test saw it.

**Proposed fix,** not tried. Go on from the engine's own ids, and carry a penalty over as `logit_bias`. That is exact for `frequency_penalty`, and approximate for `presence_penalty`.

**Test.** `test_a_move_changes_nothing_of_a_sampled_answer_with_a_penalty`, which is expected to fail.
