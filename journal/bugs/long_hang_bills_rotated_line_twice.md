# After a long hang, a rotated log's line was billed twice

**Found by** an independent test (by a model).

**How it showed.** A write to the request log landed, and then hung for 65 s while requests went on. The router was killed, and the log was renamed before the restart. 65 requests had 66 lines.

**Cause.** [The earlier fix](kill_repeats_log_line.md) passed over files that were last written a minute before the last copy was made. The line that had landed was the first.

**Fix.** The minute counts back from the oldest waiting line's `time`, if that is earlier.

**Test.** `test_a_line_that_was_written_long_before_the_spools_last_is_billed_once`.

**Cost.** After such a kill, the router may read more rotated files before it adds the waiting lines.
