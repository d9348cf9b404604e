# llama.cpp read converted requests in its own way

**Found by** an independent test of clients and connectors (by a model), on a live engine.

**How it showed.** It ignored a named `tool_choice`, `json_object` and the effort, continued a finished answer, and repeated a prefill in unstreamed responses. All had status 200.

**Cause.** It was sent the chat that vLLM is, and its response was read as vLLM's.

**Fix.** It gets only the chosen tool with `required`, a schema for any object, and the effort among the template's variables. Input that ends with a finished answer gets 400. A repeated prefill is taken off.

**Test.** `llama_cpp_is_asked_only_in_words_that_it_obeys` and `test_llama_cpp_does_not_give_a_prefill_back`. The live checks passed on build 9222.

**Cost.** Choosing a tool changes the prompt's opening there, and so misses the cache. On a build that does not repeat a prefill, an answer that itself begins with the prefill would lose that much.
