# A prompt stayed on its second slow worker, and its long answer was refused

**Found by** an independent test of [the fix for touring prompts](long_prompt_tours_slow_workers.md) (by a model), which caused it.

**How it showed.** An unstreamed request of 100,000 tokens and 300 output tokens left a worker that had 40% of the time for one with 55%. It got 429 after 18 s in 5 runs of 5, while a third was sound and idle.

**Cause.** After one vain move, the prompt could use up nearly all of the deadline. An unstreamed answer shares that deadline with its decoding, which was slow too.

**Fix.** That rule now holds only for streams and for answers of up to 32 tokens. The tester's case, its control and three variants were then answered, once each.

**Rejected.** Adding the loss in decoding to the estimate. The router learns a worker's time for a token only with the first token.

**Test.** `a_long_unstreamed_answer_does_not_let_its_prompt_use_up_the_deadline`, which failed without the fix.

**Cost.** The prompt of a longer unstreamed answer can again tour a fleet that is slow all over, as under 9bb35fe, and make [a second bet](doomed_job_moves_to_worse_worker.md) on a worker that stalls.

These rules, and their costs, have since been [replaced](lost_bet_shuns_sound_worker.md). The tests remain.
