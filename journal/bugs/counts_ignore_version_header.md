# `/tokenize` gave another version's tokens

**Found by** an independent test (by a model).

**How it showed.** With `x-quillpath-version: v2` it gave v1's ids, and an unknown version got 200.

**Cause.** Counting chose its engine without the request's headers.

**Fix.** It goes through `naming::needs`, as the other endpoints do. A chat's count is drawn as the chat would be.

**Test.** `test_tokens_are_those_of_the_version_that_was_asked_for`.

**Cost.** None.
