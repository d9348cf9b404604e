# Inline reasoning leaks into an earlier answer

**Found by** an independent test of c9f63d0 (by a model).

**How it showed.** An earlier answer's inline reasoning mentioned `<think>...</think>` in code, or the answer had two thoughts. The prompt then had the rest of the
reasoning as the answer's text, with a backslash in its real closing tag. Before that commit the template dropped all of it, as it should.

**Cause.** `end_of_reasoning` takes the first closing tag that is not directly between two quotes for the end, and `inline_reasoning` knows only one thought. Every later tag is escaped.

**Fix.** None yet. c9f63d0 stays, because without it the answer's own text was dropped, which is worse.

**Test.** `test_inline_reasoning_that_has_its_own_tags_stays_reasoning`, which is expected to fail.

**Cost.** This is a regression from 9bb35fe. On an engine with no reasoning parser, such a prompt gains stale reasoning and a misspelt tag, with status 200. No text is lost.
