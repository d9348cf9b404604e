# An unstreamed answer that continued the client's text arrived as reasoning

**Found by** an independent test of clients (by a model), on vLLM 0.32.0 with Qwen 3's template and parser.

**How it showed.** After the opening `Its name is:`, the answer was one `thinking` block and no text. A stream gave the text.

**Cause.** vLLM's parser of whole responses does not look at the prompt, in which the template has ended the reasoning, and takes an answer without `</think>` for reasoning.

**Fix.** If a converted request's opening is text and leaves no `<think>` open, a whole response that has only reasoning is read as text. So is a stream's reasoning before its first text: another such test found that on templates which print no `</think>` before the opening (`continued_stream_becomes_thinking`), where taking out the switches had made it worse.

**Test.** `test_what_continues_a_text_is_not_reasoning`.

**Cost.** It gave a stream's real reasoning as text, until [that was mended](continued_stream_gives_reasoning_as_text.md).
