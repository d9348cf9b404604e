# A queued prompt was refused although another worker had come free

**Found by** an independent test of the fixes (by a model).

**How it showed.** A long prompt queued behind 8 s of another, and a session's turns passed both. It got 429 with
nothing computed, while a second worker idled.

**Cause.** No wait within a class ever moved a job.

**Fix.** Until a job has computed anything, the time for which its own class has had the lane counts half as being
[overtaken](batch_job_starves_behind_turns.md). So after 4 s it moves to a worker where it would wait under 1 s.

**Test.** `test_a_queued_prompt_moves_to_a_worker_that_has_come_free` in `tests/routing/test_moves.py`.

**Cost.** Such a job's order is sent twice.
