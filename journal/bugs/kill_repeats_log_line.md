# A kill can repeat a line of the request log (partly open)

**Found by** review. It is what remains of [an earlier bug](spool_bills_twice.md).

**How it shows.** A log that has stalled takes its waiting lines, and the router is killed within 0.25 s. If the next run cannot find those lines, it writes them again, and `quillpath usage` counts them twice.

**Cause.** Writing a line and dropping its copy are two steps. No order of them is safe, since the other one loses lines. The next run looked for the line only at the log's own path.

**Fix.** It also looks in the plain files beside the log whose names begin with the log's, unless they were last written over a minute before [the oldest of those lines](long_hang_bills_rotated_line_twice.md). That covers the usual rotation.

**Cost.** After such a kill, the waiting lines come only once those files have been read.

**Left.** A pipe, and a log that is compressed, moved or otherwise named before the restart. Only `usage` sees all the lines then. Two ways were considered, and neither was built. A mark on restored lines changes the log's format. Dropping equal lines without a mark needs a digest of every line, where `usage` now holds only its rows and the requests that were tried again.

**Test.** `test_a_line_that_was_written_just_before_a_kill_and_rotated_away_is_billed_once`, whose case with another folder is expected to fail. It makes the rotated file itself, since no test can time the kill.
