# A stream leaves a bridge that soon returns, and is long silent (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** A greedy stream's bridge was cut off for 4 s, after 16 s of the answer. The stream then had no token for 18 s. An earlier record under faults had 51 s.

**Cause.** The stream leaves after 2 s of silence and never goes back, while the next engine writes it again from its start.

**Proposed fix,** not tried. Keep the first job until the second has caught up, and go on with whichever is ahead.

**Test.** `test_a_stream_flows_again_when_its_bridge_returns_before_another_has_caught_up`, which is expected to fail.
