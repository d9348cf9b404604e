# A request that is sent again without its image counts twice (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** An engine refused an earlier image of Codex's, so the router took it out and asked again. The one request had two lines, and `usage` counted two. Its tokens were right.

**Cause.** Each turn of the loop in `generate` opens a `Tally`.

**Proposed fix,** not tried. Write no line for a try that is replaced.

**Test.** `test_a_request_that_is_sent_again_without_a_refused_image_counts_once`, which is expected to fail.
