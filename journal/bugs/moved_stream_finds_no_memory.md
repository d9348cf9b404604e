# A stream is cut if its worker dies and all others are past their memory

**Now a limit**, in [docs/promises.md](../../docs/promises.md), since we know of no fix. Its test is no longer expected to fail, and asserts what does hold.

**Found by** an independent test of waits (by a model), as a lead with no script. This case was made from its description, and repeats.

**How it shows.** Two streams on prompts of 1,600 blocks lose their worker. The only other holds 3,000, of which a third stream pins 1,600. One moves there and finishes. The other ends in `event: error` after 9.3 s, and its client can resume it later.

**Cause.** An accepted answer may take a worker [past its memory by one prompt](moved_stream_behind_larger_one.md), and no further.

**Fix.** None, and no bounded one can cover every case. Any number of workers can die, so the accepted answers can need any multiple of the memory that is left. Each needs its whole prompt for each token.
Taking turns would keep all within their ten seconds only while every prompt can be brought back in that time, and would cut the running answers too once it cannot.

**Test.** `test_streams_outlast_their_worker_when_the_only_other_is_full` in `tests/test_open_waits.py` is expected to fail.
