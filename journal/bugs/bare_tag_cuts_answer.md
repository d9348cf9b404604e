# A bare `</think>` cut an earlier answer

**How it showed.** An answer with the tag on a line of its own lost all text before it in the next prompt, with status 200.

**Cause.** Only a tag in quotes, in code or within a sentence counted as a mention.

**Fix.** A tag ends reasoning only if [the engine leaves reasoning in the text, and it was opened](../inline-reasoning.md).

**Test.** `test_an_answer_with_a_bare_end_of_thinking_is_kept` and `test_all_text_is_text_on_an_engine_that_parses_reasoning`.
