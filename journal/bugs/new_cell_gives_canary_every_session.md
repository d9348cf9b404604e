# A new cell gave a canary every session

**Found by** an independent test (by a model) of an earlier fix, before any release had it.

**How it showed.** A cell whose engines started after v2's promotion gave v3, at 10%, 105 of 105 sessions.

**Cause.** Each cell noted a promotion only if it saw one.

**Fix.** The promotion is [part of the share](retried_canary_takes_every_session.md), which every cell hears.

**Test.** `a_cell_that_missed_a_promotion_gives_the_rest_to_that_version`.

**Cost.** None.
