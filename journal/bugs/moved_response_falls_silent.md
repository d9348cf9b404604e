# A Responses stream that goes on elsewhere falls silent before its last events (open)

**Found by** an independent test of 0.3.0 (by a model). The cause is from a reading of the code.

**How it shows.** A stream changed cells at token 1,400 of 1,500. It sent its last token, and then no byte for 26 s, until `response.incomplete`. A chat had no gap. The silence can be as long as the whole answer, so a proxy's idle limit cuts it. A client's own resume does the same, with no cells.

**Cause.** `EarlierText` (`api/src/answer/stand_in.rs`) has a second job decode the earlier text at the usual pace, and nothing sends keep-alives.

**A fix that the cause suggests,** not tried. Send keep-alives meanwhile, or decode that text with no pacing.

**Test.** `test_a_response_that_goes_on_near_its_end_is_not_silent_for_ten_seconds`, which is expected to fail. It resumes the stream itself, which needs no well-timed fault.
