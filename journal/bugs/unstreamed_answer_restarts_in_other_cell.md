# An unstreamed answer begins again when its home is cut off (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** After 16 s of an answer of 20 s, its home was cut off for 5 s. The client waited 18 s beyond the answer's own decoding.

**Cause.** `Journey::ask` begins again at the first token, and counts the lost try's decoding as the request's own time.

**Proposed fix,** not tried. Wait for a home that is well ahead, or pass on its progress.

**Test.** `test_an_unstreamed_answer_whose_home_is_briefly_cut_off_waits_ten_seconds_at_most`, which is expected to fail.
