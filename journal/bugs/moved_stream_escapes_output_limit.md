# A stream that changes routers or cells stops counting against its limit a minute later (open)

**Found by** an independent test of 0.3.0 (by a model). The cause is from a reading of the code.

**How it shows.** Under a limit of 3,000 output tokens a minute, a tenant got 4,704 in 57 s, and was told that 2,900 remained while its moved stream ran. With no fault it was told 140, and got 2,013.

**Cause.** `Service::charge` (`api/src/generate.rs`) asks with `Limits::default()` for a try that `was_admitted`. `Quotas::decide` opens an `Unsent` entry only if those limits have one on output. So the estimate expires 61 s after the move, and the rest of the stream counts for nothing. It is `long_answer_outlives_its_charge` again, for moved streams.

**A fix that the cause suggests,** not tried. Give an admitted try its tenant's real limits, with a mark that it may not be refused.

**Test.** `test_a_stream_that_has_changed_cells_still_counts_a_minute_later`, which is expected to fail.
