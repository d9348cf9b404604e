# A prompt that can never fit is told that engines are busy (open)

**Found by** an independent test of clients and connectors (by a model), on scripted engines that follow the sources of vLLM 0.36.0 and SGLang 1.0.2.

**How it showed.** 12 MB of text got 429 `overloaded` after 9.3 s at an idle SGLang, which counted it 14 or 15 times. An agent never hears that its prompt is too long, so it does not compact. A request that must be counted and has `1e999`, or JSON nested to the router's limit, got the same.

**Cause.** The ids come to over 16 MiB as JSON. `measure_prompts` passes on every error of `tokenise`, here `TooLong`. `Handle::fail` finds the job blameless, since it has had no turn, and hands it back again and again.

**Proposed fix.** Make a 400 of these errors, as `relay_tokens` does.

**Test.** `test_a_prompt_whose_ids_are_too_many_to_read_is_called_too_long`, in `tests/bridges/test_open_counts.py`, is expected to fail. It shows the second try, and does not wait for the 429.
