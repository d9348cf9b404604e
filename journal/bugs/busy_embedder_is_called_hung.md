# An embedder that worked through a batch was called hung

**Found by** an independent test (by a model).

**How it showed.** After 4 s its bridge was not ready, and after 30 s the engine was down.

**Cause.** Steps were read from the count of generated tokens, which such a model leaves at 0.

**Fix.** For an engine that only embeds or ranks, they are read from its count of prompt tokens, on vLLM and SGLang.

**Test.** `test_an_embedder_that_steps_through_a_batch_stays_ready`.

**Cost.** None.
