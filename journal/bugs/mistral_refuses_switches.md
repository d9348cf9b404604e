# Switching thinking got a 400 from vLLM with Mistral's own tokeniser

**Found by** an independent test of clients (by a model), on vLLM 0.32.0 with `--tokenizer-mode mistral`.

**How it showed.** Responses with the effort `none`, and Messages with `thinking`, got "chat_template is not supported for Mistral tokenizers".

**Cause.** vLLM refuses any `chat_template_kwargs` there. The fix for [no_effort_turns_thinking_on](no_effort_turns_thinking_on.md) set the switches even if the template read neither. Messages have always set them.

**Fix.** An effort sets the switches only if the template reads one. A converted request that gets this refusal is sent again without them, and with the effort `high` if it is to think and names none. A client's other variables are still refused.

**Test.** `an_effort_sets_the_switches_that_an_engine_would_not` and `test_thinking_can_be_turned_off_on_an_engine_that_takes_no_variables`. The case that showed it passes on live vLLM.

**Cost.** Such a request is sent twice. The refusal takes no step of the model.
