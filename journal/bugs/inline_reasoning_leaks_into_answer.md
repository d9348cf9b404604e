# Inline reasoning leaks into an earlier answer

**Found by** an independent test of c9f63d0 (by a model).

**How it showed.** An earlier answer's inline reasoning mentioned `<think>...</think>` in code, or the answer had two thoughts. The prompt then had the rest of the
reasoning as the answer's text, with a backslash in its real closing tag. Before that commit the template dropped all of it, as it should.

**Cause.** `end_of_reasoning` takes the first closing tag that is not directly between two quotes for the end, and `inline_reasoning` knows only one thought. Every later tag is escaped.

**Fix.** Partial. A tag that ends a code span, before a space or punctuation, no longer ends reasoning. Other mentions, such as `r'<think>.*?</think>'`, and second thoughts are still open. c9f63d0 stays, because without it the answer's own text was dropped, which is worse.

**Test.** `a_tag_that_ends_a_code_span_ends_no_reasoning`, which failed without the fix, and `test_inline_reasoning_that_has_its_own_tags_stays_reasoning`, whose open cases are expected to fail.

**Cost.** This is a regression from 9bb35fe. On an engine with no reasoning parser, such a prompt gains stale reasoning and a misspelt tag, with status 200. No text is lost.
The fix misses a real end only if its line has a lone backtick and the answer opens at once with a backtick and such a character. A later bare tag then cuts the text, as in 9bb35fe.
