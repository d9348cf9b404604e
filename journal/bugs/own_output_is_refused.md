# The router refused its own output, and text after a result

**Found by** an independent test of the formats (by a model).

**How it showed.** A response with text after a call was refused on the next turn with Gemma 4's template. Mistral's refused the user's text after a tool's result.

**Cause.** Later text became a message between the call and its result. Mistral's templates skip calls and results when they check turns, so they saw the user twice.

**Fix.** Text and reasoning after a call join its message, unless the text is to be continued. A probe finds templates that want an answer after a result, and the user's text then joins the result, with a label.

**Test.** `text_after_a_call_does_not_part_it_from_its_result` and `text_after_a_result_joins_it_if_the_template_wants_an_answer_first`.

**Cost.** Such templates still refuse an image there.
