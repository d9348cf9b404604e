# A router that woke within the ten seconds refused after them

**Found by** an independent test of the fixes to waits (by a model).

**How it showed.** A router slept from 8.5 to 9.75 s of a request of 40,000 tokens, and refused it at 10.25 s.

**Cause.** [The half second for reading reports](pause_counts_own_time_as_waiting.md) went to every request at a worker, though no report
can extend the time of a small prompt on a stand-in.

**Fix.** Such a prompt gets it only if the ten seconds are over already, since its answer may be waiting in the link.

**Test.** `a_woken_router_waits_for_reports_unless_that_alone_would_break_the_ten_seconds` in `routing/tests/waits.rs`.

**Cost.** None.
