# A template's refusal was replaced by a false one

**Found by** an independent test of clients and connectors (by a model), on scripted engines that follow the sources of vLLM 0.36.0 and SGLang 1.0.2.

**How it showed.** With routers that had no tokeniser, a request with instructions and the effort `high` on Qwen3.8 was told that the engine does not show what its template prints. The engine had said which efforts it supports.

**Cause.** `Engine::ask` makes empty bytes of any 400, and the check took those for an engine that cannot render.

**Fix.** Before it says so, the bridge has the engine render a plain chat. If that works, the client gets the words in which the engine refuses its own.

**Cost.** Up to three more short calls to the engine, only for a request that is refused anyway.

**Test.** `test_a_templates_refusal_reaches_the_client`, in `tests/api/test_open_finds.py`.
