# A gateway that hides `/detokenize` failed converted chats

**Found by** an independent test (by a model), on live vLLM behind a proxy.

**How it showed.** The proxy answered 503 for paths outside `/v1`. With `--tokenizer`, every message then got a 503. 0.2.0 answered them.

**Cause.** The [check of fitted chats](wrong_template_drops_text.md) took that status for the engine's own.

**Fix.** For a fitted chat, any error status from rendering means that the engine renders none. It is then checked by its counts, unless its bridge has `--trust-template`.

**Test.** The case `Gated` of `test_an_engine_that_does_not_render_its_prompts_drops_nothing_unseen`.

**Cost.** None.
