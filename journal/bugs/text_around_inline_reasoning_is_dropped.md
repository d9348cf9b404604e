# Templates still dropped text of answers that had tags of reasoning

**Found by** independent tests of clients (by a model). Each repeated with a router, a bridge and `transformers`' rendering of what the engine was sent, on 114 of `trl`'s templates.

| The earlier answer | Result | Cause |
|---|---|---|
| Opens with `<\|channel>` | Dropped, on Gemma 4's 11 | Any answer that opened with a tag was left alone as reasoning |
| Has reasoning in its text, and then quotes a tag | Cut, on 40 for `</think>` and on Gemma's for its own | The same |
| Quotes `</think>`, and is not the latest | 400, on 3 of LFM's | The trial had only one answer, which they spare |
| Quotes a tag beside real reasoning or a call (`quoted_tag_ends_nemotron_session`) | 400 or cut, on Nemotron's 4 | The trial had blank reasoning and no call |

**Fix.** The guard finds where inline reasoning ends, which is at the first closing tag that is not between quotes, and puts a backslash into cutting tags after that. An opening that is never closed is reasoning only if it looks like the model's own: `<think>` with no space after it, or `<|channel>thought` and a line break.
Each tag is tried in an earlier answer, with and without a call, and `</think>` beside both kinds of reasoning. None of these shapes then lost text.

**Tests.** `a_tag_that_an_answer_mentions_cuts_nothing`, `only_the_first_end_of_inline_reasoning_ends_it` and the three after it. The first had expected `<|channel>Hm.` to pass unchanged, which dropped it.

**Cost.** The model sees more backslashes: on Nemotron's and those of LFM wherever an answer quotes such a tag. If inline reasoning mentions its closing tag without quotes, the rest of it is kept as the answer.

**Since then** the rules about quotes and spaces, and their tests, have been [replaced by asking the engine](../inline-reasoning.md).
