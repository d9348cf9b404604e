# A stream that returns to an engine is billed for its hits (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** A prompt of 10,000 tokens was cached on A, and drains moved its stream to B, A and B. It was billed for 20,000 computed tokens, where the engines had computed 10,365.

**Cause.** `Seam::mend` puts the first engine's hits into the last usage. `RelayJob::billed` then caps them at what the last engine held at its own first try, which was nothing.

**Proposed fix,** not tried. Do not cap a usage that has passed a seam.

**Test.** `test_a_stream_that_returns_to_an_engine_is_billed_only_for_what_was_computed`, which is expected to fail.
