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
