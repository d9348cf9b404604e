# A short freeze of a cell's workers fails the unstreamed answers that came through other cells (open)

**Found by** an independent test of 0.3.0 (by a model). The cause is from a reading of the code.

**How it shows.** Only cell b served a model, and its worker froze for 4 s. Unstreamed answers that were 70% done got 503 at 2.4 s into the freeze, if they came through another cell. Those of b's own clients finished.

**Cause.** As [in a drain](drain_cuts_forwarded_streams.md), `InDoubt` drops the try. The next is a new request, which a router with no worker refuses at once.

**Proposed fix,** not tried. Keep the old try until a new one has begun. That should fix both.

**Test.** `test_another_cells_unstreamed_answer_outlasts_a_short_freeze_of_its_workers`, which is expected to fail.
