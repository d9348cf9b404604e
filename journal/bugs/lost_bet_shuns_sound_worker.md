# After a vain move, a prompt that would be late shunned a sound worker

**Found by** an independent test of [the fix for a second bet](doomed_job_moves_to_worse_worker.md) (by a model), which caused it. 9bb35fe does not have it.

**How it showed.** A prompt of 260,000 tokens left a worker with half of the time for one with a tenth. A third was sound, but its round trip was 0 and 0.26 s in turn. The job never tried it, and got 429.

**Cause.** The rules for moving a lagging job had gained an exception with each bug, and each exception had a gap. Three more bugs came from the same rules:
[a job that was just late stayed](nearly_late_prompt_stays_on_slow_worker.md), an unstreamed answer of over 32 tokens [toured a slow fleet](long_prompt_tours_slow_workers.md), and a stream that had once gone back never moved again.

**Fix.** One comparison replaced them. A stand-in reports its share of its pace and its time for a token, so the router knows what a job will lose, decoding included.
That loss, against the time that is left, gives a chance of keeping the deadline. Another worker is either sound or as slow as there is reason to fear. It is less likely to be sound after each vain move, the more its probes vary, and the slower it was when the job left it.
The job goes where its chance is best. One that is safe where it is moves at most once in a deadline, and only if that risks nothing.

The tester's case and its variant with a frozen worker were answered in 3 runs of 3 each, and six other points of that test once each. The test of a passing shortage passed 20 times of 20.

**Rejected.** Racing the old attempt against the new one, which needs no guess. It doubles the work just where CPU is short, and the tenant would be charged for both.

**Tests.** In `tests/routing/test_moves.py`, `test_a_prompt_that_is_late_on_two_workers_tries_a_third_whose_link_has_jitter` and the second row of `test_a_long_prompt_does_not_tour_workers_that_are_all_slow`, which both failed 3 times of 3 before.
In `routing/tests/waits.rs`, `a_prompt_that_is_sure_to_be_late_on_both_its_workers_tries_a_third_that_may_stall` and the three after it.

**Cost.** A byte in each load report, or nine while a worker is short of CPU. A job that is in danger weighs the workers up to three times for each report of its lag. A move is still a guess, so a job that meets several slow workers can run out of time.
