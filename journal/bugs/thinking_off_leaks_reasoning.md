# With thinking turned off, a model that always thinks gave its reasoning as the answer

**Found by** an independent test of clients (by a model), on vLLM 0.32.0 with Qwen3-Thinking-2507's template.

**How it showed.** With `thinking: disabled`, the only block was the text `Wait</think>Title`.

**Cause.** The template has no switch and ends the prompt with `<think>`, but vLLM's parser reads `enable_thinking: false` and stops looking for reasoning.

**Fix.** On such a template neither the switches nor the effort `none` are sent. Without `--tokenizer`, the bridge sees the open tag in the engine's rendering, and takes them out. Other templates without a switch still get them, as a parser may need them for a model that never thinks.

**Test.** `thinking_is_turned_off_only_where_it_can_be` and `test_an_engine_is_not_told_that_a_model_which_always_thinks_does_not`. The case passes on live vLLM.

**A bug that it caused,** `effort_none_turns_thinking_on`, found by another such test. vLLM's `/tokenize` ignores an effort, so a template that has a switch looked like one that always thinks, and the bridge took `none` out.
The chat that is rendered now has the variables that vLLM would derive: `test_no_effort_reaches_an_engine_whose_template_has_a_switch`.

**Cost.** The client gets a `thinking` block that it did not want, as from vLLM's own Messages.
