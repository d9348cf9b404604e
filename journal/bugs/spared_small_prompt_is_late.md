# A router that woke within the ten seconds refused after them

**Found by** an independent test of the fixes to waits (by a model).

**How it showed.** A router slept from 8.5 to 9.75 s of a request of 40,000 tokens, and refused it at 10.25 s.

**Cause.** [The half second for reading reports](pause_counts_own_time_as_waiting.md) went to every request at a worker, though no report
can extend the time of a small prompt on a stand-in.

**Fix.** For such a prompt the reading ends at 9.85 s, unless the ten seconds are over already. Giving it no time at all refused a request whose
answer was waiting in the link (`woken_router_refuses_ready_answer`), as another independent test (by a model) found.

**Test.** `a_woken_router_waits_for_reports_unless_that_alone_would_break_the_ten_seconds` in `routing/tests/waits.rs`.

**Cost.** None.
