# A kill can repeat a line of the request log (open)

**Found by** review. It is what remains of [an earlier bug](spool_bills_twice.md).

**How it shows.** A log that has stalled takes its waiting lines, and the router is killed within 0.25 s. If the log is a pipe, or is rotated before the restart, the lines are written again, and `quillpath usage` counts them twice.

**Cause.** Writing a line and dropping its copy are two steps. The next run can look for the line only in a plain file at the same path.

**Open.** No order of the two steps is safe, since the other one loses lines. A restored line could carry a mark, so that `quillpath usage` drops it if any file has the original. That has not been tried.

**Test.** `test_a_line_that_was_written_just_before_a_kill_and_rotated_away_is_billed_once` is expected to fail. It makes the rotated file itself, since no test can time the kill.
