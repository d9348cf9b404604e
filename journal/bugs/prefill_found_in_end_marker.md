# A prefill was cut inside the template's end marker

**Found by** an independent test of the formats (by a model).

**How it showed.** With Qwen 2.5's template, an answer that was to begin with `<` was continued from `<<`.

**Cause.** The prompt was cut after the last copy of the message's text, which may lie in the markers after it.

**Fix.** As in Hugging Face's code, a tag follows the message's text, and the prompt is cut there.

**Test.** `a_prefill_ends_the_prompt_even_if_the_end_marker_holds_its_text`, and five prefills on each real template, against `transformers`.

**Cost.** None.
