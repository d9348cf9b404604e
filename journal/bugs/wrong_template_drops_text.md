# The engine's template dropped text unseen

**Found by** an independent test (by a model).

**How it showed.** With `--tokenizer`, a system prompt was lost and the status was 200.

**Cause.** Only the router's copy of the template was checked.

**Fix.** The bridge checks every converted chat at an engine that renders chats. Stopping once counts agree was rejected, since plain chats agree under both templates. Engines that render none, and Harmony, stay unchecked.

**Test.** `test_a_template_that_differs_from_the_routers_drops_nothing_unseen`.

**Cost.** Up to two short calls to the engine for most converted chats.
