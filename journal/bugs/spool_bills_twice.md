# Lines that had waited were logged twice after a restart

**Found by** an independent test (by a model).

**How it showed.** A full disk or a slow pipe took some of the lines that waited, and the router was restarted. `usage` counted 1,339 requests for 1,000.

**Cause.** The spool kept every line until the log had them all, and the next run could find the written ones only in a plain file at the same path.

**Fix.** The spool is written anew whenever the log takes some of its lines. A router that stops ends its writes, and waits for that. Pipes get whole lines, up to 4 KiB at a time, so a write that hangs hides none.

**Test.** `test_lines_that_a_slow_pipe_has_taken_are_not_written_again_after_a_stop`. The test of a hung log in `tests/tenants/test_metering.py` compared sets, and now counts lines.

**Cost.** More writes to a pipe, and a copy of all that waits each time a troubled log moves on. Lines can still be repeated if a pipe, or a file that is then moved, takes them within 0.25 s of a kill, or in a write that ends just as the router exits.
