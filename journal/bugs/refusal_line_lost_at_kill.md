# A refusal had no line at a router that was killed seconds later (partly open)

**Found by** an independent test of faults (by a model), once.

**How it showed.** A removed tenant's 503 was missing from the request log of a router that was killed 6.5 s later. It repeats each time if the request's worker is silent.

**Cause.** An answer's line waits 100 ms for the last counts of its workers. An error's line was left to a task that waited for them without limit, which for a silent worker is until its link is given up. That this was the tester's case is inferred.

**Fix.** An error whose worker has yet to report waits the same 100 ms. If none comes, its line is written with the counts so far, before the error is sent.

**Cost.** Such an error is up to 100 ms later. A count that comes after that reaches the tenant's limits, but not the log.

**Still open:** `error_line_lost_at_kill`. Other errors' lines are queued as they are sent, or once an engine has counted the prompt, which takes up to a second. A kill in that time still loses them: waiting for the disk would slow the shedding of load.

**Test.** `tests/tenants/test_refusal_lines.py`, which has the open part as an expected failure.
