# Inline reasoning leaks into an earlier answer

**Found by** an independent test of c9f63d0 (by a model).

**How it showed.** An earlier answer's inline reasoning mentioned `<think>...</think>` in code, or the answer had two thoughts. The prompt then had the rest of the
reasoning as the answer's text, with a backslash in its real closing tag. Before that commit the template dropped all of it, as it should.

**Cause.** `end_of_reasoning` takes the first closing tag that is not directly between two quotes for the end, and `inline_reasoning` knows only one thought. Every later tag is escaped.

**Tried.** A tag that ended a code span no longer ended reasoning. Other mentions, such as `r'<think>.*?</think>'`, and second thoughts still leaked.

**Fix.** The guess is [gone](../inline-reasoning.md). Reasoning in the text ends at its first closing tag, as with an engine's parser. So reasoning that quotes that tag still has its rest shown as text, as it would with a parser.

**Given up.** `<think>A </think> B </think> C` is both a thought that quotes the tag and an answer that does, down to its tokens. So no rule reads both rightly.
`test_reasoning_that_quotes_its_closing_tag_stays_out_of_the_answer` is expected to fail.

**Test.** `test_on_another_the_first_closing_tag_ends_reasoning_that_was_opened` and `a_closing_tag_ends_reasoning_only_if_that_was_opened`.

**Another attempt,** with ids and with real quotes. The sources of vLLM 0.32, and of SGLang 0.5.23's parsers and API, have 133 distinct passages of three lines with `</think>`, such as a coding agent would quote.
A tokeniser that has the tag as an added token gave all 133 the tag's own id, so ids tell nothing. Each passage was then put in reasoning, and in an answer, and read by four rules:

| Reasoning ends at | Leaks | Answers cut | Leaks if the model writes its real tag within a line |
|---|--:|--:|--:|
| The first tag, as today | 133 | 0 | 133 |
| The last | 0 | 133 | 0 |
| The one that balances the opening tags | 82 | 0 | 82 |
| The first on a line of its own before an empty one, or else the first | 0 | 0 | 133 |

The last rule looks like a fix, and was not taken. It leaks as before if the reasoning shows a thought as models write it. And if the real tag is within a line and the answer shows such a thought, it cuts the answer, which today's rule never does.
It would also reach only earlier turns without a parser, since an engine's parser has split the answer before we see it.

No rule can be right. With `T` for `\n</think>\n\n`, the reasoning `A T B` with the answer `C`, and the reasoning `A` with the answer `B T C`, are the same text and were the same ids.
How often a real model spells a quoted tag in ordinary tokens was not measured: no model that reasons could be downloaded.

The bridge has since come to stream every answer, and to ask for ids. Neither helps: the two readings have the same ids, and an earlier turn comes back from the client as text alone.
