# gpt-oss did not continue an answer, and its stream gave reasoning as text

**Found by** an independent test of clients (by a model), as a lead. It repeated on a scripted engine, and on live vLLM 0.32.0 with a small model of random weights that had gpt-oss's `model_type`.

**How it showed.** After the opening `Its name is:`, the prompt had the end of that message and the start of another, with status 200. A stream's reasoning came as the start of its text.

**Cause.** vLLM renders gpt-oss with Harmony's library, which ignores `continue_final_message`. And [the router took](continued_answer_becomes_thinking.md) all of a continued stream's reasoning for text, although in a whole response it does so only if no text follows.

**Fix.** The bridge refuses such a request if its engine's template has Harmony's format and the engine names Harmony when it refuses the effort `none`. Other models share the format and are rendered by their template.
On any engine, a continued stream's reasoning is held until text follows or the answer ends, so it is read as the whole response would be.

**Tests.** `test_an_engine_that_would_begin_another_answer_is_not_asked_to_continue_one` and `test_reasoning_before_a_continued_text_stays_reasoning`.

**Cost.** A rendering of three words for each continued answer on vLLM. Where the parser takes a continuation for reasoning, its text comes at the end of the stream, after keep-alives.
