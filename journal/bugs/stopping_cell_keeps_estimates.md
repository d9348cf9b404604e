# A cell that stops leaves its last estimates charged (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** A cell's only router waited for its last stream, and exited with 0. The other cell went on counting 32,001 tokens for 151.

**Cause.** `keep_telling_minutes` tells other cells once a second, and not at the end, which follows the last correction at once.

**Proposed fix,** not tried. Tell the last changes after `Metering::close`, and wait briefly for their receipt.

**Test.** `test_a_cell_that_stops_tells_what_its_last_stream_really_used`, which is expected to fail.
