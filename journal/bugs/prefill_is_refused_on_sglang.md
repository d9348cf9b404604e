# A prefill was refused on SGLang

**Found by** an independent test of clients and connectors (by a model), on scripted engines that follow the sources of vLLM 0.36.0 and SGLang 1.0.2.

**How it showed.** With routers that had no tokeniser, a last message from the assistant beside a system prompt or tools got a 400, which said that the engine does not show what its template prints.

**Cause.** The bridge's check sent `/tokenize` both `continue_final_message` and `add_generation_prompt: false`. SGLang refuses that pair there, and ignores the second when it answers.

**Fix.** `Engine::render` words a chat for SGLang as `Engine::tokenise` does.

**Cost.** The marked chat is parsed once more on SGLang.

**Test.** `test_sglang_continues_an_answer_beside_a_system_prompt`, in `tests/api/test_open_finds.py`.
