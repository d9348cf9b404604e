# A job stayed on a worker that stuttered until it was refused

**Found by** an independent test of clients' records (by a model). 9bb35fe has it too.

**How it showed.** Near the end of a prompt of 30,000 tokens, its worker began to pause for 1.5 s in every 1.8 s. The request got 429, while the other worker idled.

**Cause.** The worker thought that little was left. It reported before it had noted the pause that had just ended, its measure of its pace counts a pause as a second at most, and the answer's decoding was left out.

**Fix.** It reports again as soon as it has noted a pause of a second. For jobs that are under way, it goes by the share of the time that it ran between its last two such pauses. The router [counts the decoding](lost_bet_shuns_sound_worker.md).

**Rejected.** Using that share for new work too. A worker that had woken twice would look useless for seconds.

**Test.** `test_a_prompt_that_is_nearly_done_leaves_a_worker_that_stutters` in `tests/routing/test_moves.py`.

**Cost.** After two long pauses in a row, a job may move although no third comes.

**What it uncovered.** With the truer estimate, `test_a_prompt_outlasts_workers_that_all_stall` failed in most runs. A node that wakes echoes only the latest probe, so an idle worker that stalled could look punctual. A probe that was skipped now counts as late, and the test passed 16 times of 16.
