# Codex's web search and grammars are left out with no error

**Found by** an independent test (by a model), on llama.cpp and vLLM.

**How it shows.** With Codex's header, a `web_search` with `external_web_access: true` gets 200 and no search, and a call of `apply_patch` can break its grammar. Other clients get 400 for both.

**Cause.** No engine can do either, and Codex sends both unasked, so its requests are excepted.

**Given up.** The proposed fix was to refuse a live search, as one that the user had chosen. But Codex's source (`resolve_web_search_mode_for_turn`) turns the default search into a live one whenever it runs without a sandbox.
That request is the same as one whose user asked for a search, so a refusal would end every such session at its first turn. A refusal of the grammar would do so for every session that offers `apply_patch` with one. Failing a call that breaks it would end a turn from which Codex recovers, since it parses the input itself and tells the model.

**Test.** `test_a_live_web_search_that_codex_asks_for_is_not_left_out_in_silence` is expected to fail.
