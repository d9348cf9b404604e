# The engine's template dropped text unseen

**Found by** an independent test (by a model).

**How it showed.** With `--tokenizer`, a system prompt was lost and the status was 200.

**Cause.** Only the router's copy of the template was checked.

**Fix.** The bridge checks every converted chat at an engine that renders chats. Stopping once counts agree was rejected, since plain chats agree under both templates.
One that renders none answers the marked chat twice, with one mark doubled, and must count more tokens the second time. That verdict is kept for the kind of place: the roles of the message, of the one before and of the last, its turn, and whether there are tools.
For gpt-oss, vLLM's `/v1/chat/completions/render` gives Harmony's own prompt, and the counts serve where that is off. Harmony was tried on a scripted engine only.

**Test.** `test_a_template_that_differs_from_the_routers_drops_nothing_unseen` and `test_an_engine_that_does_not_render_its_prompts_drops_nothing_unseen`.

**Cost.** Up to two short calls to the engine for most converted chats. An engine that renders none computes two short chats for each new kind of place.
