# A kill can repeat a line of the request log

**Found by** review. It is what remains of [an earlier bug](spool_bills_twice.md).

**How it shows.** A log that has stalled takes its waiting lines, and the router is killed within 0.25 s. If the next run cannot find those lines, it writes them again, and `quillpath usage` counts them twice.

**Cause.** Writing a line and dropping its copy are two steps. No order of them is safe, since the other one loses lines. The next run looked for the line only at the log's own path.

**Fix.** It also looks in the plain files beside the log whose names begin with the log's, unless they were last written over a minute before [the oldest of those lines](long_hang_bills_rotated_line_twice.md). That covers the usual rotation.

**Cost.** After such a kill, the waiting lines come only once those files have been read.

## A pipe, and a log that is compressed or moved

The router cannot find its lines there, and only `usage` sees them all. It now bills equal lines once, and says how many it left out. The log itself can still have a line twice.

| Option | Outcome |
|---|---|
| Mark restored lines | Not built. It changes the log's format, and the first copy may have been read by then |
| Keep every line's digest in memory | Not built. It takes 20 bytes a line or more, which is gigabytes for a busy month |
| Compare only lines near a file's ends | Not built. A pipe's lines are gathered and parted anywhere |
| Put digests and counts in 64 temporary files, by digest, and look through one at a time | Built. Cells' tries already waited in such a file, and now share these |

Only lines with an `id` and some work are compared. Those have three times in microseconds, whereas two refusals with one client's id could be alike.

**Cost.** 1.5 million lines took 3.8 to 4.2 s of CPU in three runs, against 2.1 to 2.2 s, on a busy machine. From about 1.4 million lines on, `usage` writes about 70 bytes a line to `TMPDIR`. If it cannot, it says so and counts repeats as before. Logs of cells then fail, as they did.

**Two regressions** showed in an independent test (by a model), both without a writable `TMPDIR`, as in the chart's pods. A log of 925,000 lines gave no sums, since the last flush was the first to need a file. That is now handled like any other write. And digests made tries longer, so 500,000 failed where 650,000 had passed. So 96 MiB stay in memory, in place of 64.

**Tests.** `test_a_line_that_was_written_just_before_a_kill_and_rotated_away_is_billed_once`, which makes the rotated file itself, since no test can time the kill. `test_a_line_that_is_repeated_in_any_file_is_billed_once` adds compression, tries and refusals.
