# A closed link counted as a broken engine

**Found by** an independent test (by a model) of [the fix that counts lost routers](cells_count_afresh.md). 0.2.0 does not have it.

**How it showed.** A link between cells was reset, and later one of three bridges was killed. The request got a 502 `engines_failed` beside two idle engines.

**Cause.** The first lost link was counted at once, before its router could be heard again, and the next home cannot take a fault back.

**Fix.** The first loss also waits to hear from that router, for up to a second, unless the request has less than two left.

**Test.** `test_a_link_that_closes_does_not_count_as_a_failed_engine`. Its home has one router, so without the fix it fails sooner, with a 503 for want of a link.

**Cost.** A request whose home router dies while an engine has it begins again a second later. A link that takes longer to come back still counts.
