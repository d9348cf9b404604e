# An answer that quoted `</think>` lost its start in the next prompt

**Found by** an independent test of clients (by a model).

**How it showed.** Qwen's, GLM's and DeepSeek's templates dropped all text before the tag, with status 200.

**Cause.** They take it for reasoning. The check put a bare mark in place of each text, so it saw no loss that depends on the text.

**Fix.** Such an answer is given a line break as its reasoning if it has none, so that most templates leave its text alone. llama.cpp and some templates would ignore an empty one. Both checks keep the tags between their marks, so a template that still cuts gives a 400.

**Test.** `a_quoted_end_of_thinking_cuts_no_answer`, and `test_an_answer_that_quotes_the_end_of_thinking_is_kept_or_refused` for the bridge.

**Cost.** An engine with no parser for reasoning leaves that in the text, and refusing it would end every such session. So in an answer with no reasoning of its own, `</think>` counts as quoted only between quotes, after a space unless it ends its line, or after a `<think>` that does not begin the text. Any other mention still ends reasoning. Of `trl`'s 118 templates, 15 cut whatever they are given, among them DeepSeek V3's, and refuse such a session from then on.

**Tried.** Taking only a tag on a line of its own for the end of reasoning would have refused DeepSeek's `reasoning</think>answer`.

**Since then** the rules about quotes and spaces, and their tests, have been [replaced by asking the engine](../inline-reasoning.md).
