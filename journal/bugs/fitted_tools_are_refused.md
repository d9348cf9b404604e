# Chats with tools got a 400 on templates that print none

**Found by** an independent test (by a model), on live vLLM and llama.cpp.

**How it showed.** With `--tokenizer` and the same template at the engine, every converted request that offered a tool was refused for SmolLM2. 0.2.0 answered them.

**Cause.** The router writes such tools into a message. The bridge's [check of fitted chats](wrong_template_drops_text.md) still looked for them among the template's own tools.

**Fix.** Tools that a message has under the router's label need no mark of their own. That message is checked like any other.

**Test.** `test_tools_that_the_router_has_written_into_a_message_are_not_missed`.

**Cost.** None.
