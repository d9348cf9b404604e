# Switching thinking on cut an earlier answer

**How it showed.** With no reasoning parser, and a prompt that opens a thought, an answer written with thinking off mentioned `</think>`. Once thinking was on, the template dropped all before that tag.

**Cause.** Such an engine's reasoning has no opening tag, so the router took the request's switch to have held for every earlier turn.

**Fix.** The router knows the switch when it writes the answer, so it begins the text with the `<think>` that the prompt had. Reasoning is now only what follows an opening tag, and the inference is deleted.
An answer that is continued, or bound by a grammar, gets no tag. Reasoning in a history from another server stays in the prompt as text, which loses nothing.

**Not chosen.** Keeping all untagged text without adding the tag leaves every turn's reasoning in the prompt. Giving it as a thinking block hides the answer of a model that never closes the thought.

**Test.** `test_no_switch_of_thinking_cuts_an_earlier_answer_or_shows_its_reasoning`.
