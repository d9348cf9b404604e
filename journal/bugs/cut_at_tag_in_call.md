# Templates cut past answers and calls at tags that they only mentioned

**Found by** an independent test of clients (by a model), as three cases. All had status 200.

| How it showed | Cause | Fix |
|---|---|---|
| `cut_at_tag_in_call`: on DeepSeek's templates, a call whose arguments had `</think>` lost all before it | The call was written into the answer's text after the guard for that tag had run | The router writes that JSON with `\u003c` in such tags |
| `gemma_drops_text_after_channel_tag`: all after a quoted `<\|channel>` was lost | Only `</think>` was guarded | Each tag in the template's source is tried on it. One at which it cuts gets a backslash, unless it opens the answer |
| `tag_at_line_end_drops_answer`: a comment that ended in `</think>` lost all before it | A tag before a line break counted as the end of reasoning | One in a block or span of code counts as quoted |

A quoted `</think>` on a template that always cuts there got a 400, which ended the session. It now gets the backslash too.

**Test.** Three tests in `crates/prompt/tests/prompt/meanings.rs`. Fourteen kinds of chat on each family of `trl`'s templates, rendered by `transformers`, lost nothing.

**Cost.** On those templates the model sees a backslash that it did not write.

**No fix is possible** for a bare `</think>` in prose, outside quotes and code. An engine with no parser of reasoning gives the same text for reasoning and an answer, of which the template must drop the first part.
It is listed as `bare_tag_cuts_answer`, and `test_an_answer_with_a_bare_end_of_thinking_is_kept_or_refused` is expected to fail. [More shapes](text_around_inline_reasoning_is_dropped.md) were mended later.
