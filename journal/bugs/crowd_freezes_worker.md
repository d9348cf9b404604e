# A crowd on one long prompt froze one worker after another

**Found by** an independent test of the core (by a model).

**How it showed.** 900 requests waited for one prompt of 260,000 tokens. When it was done its worker answered nothing
for 6 s and lost its lease, the jobs moved, and the next worker froze too. With one token more, nothing froze.

**Cause.** Every job verifies and reads its whole prompt, in about 7 ms here. A job needs a turn on the lane for its
short last block, and the worker serves its sockets between turns. A prompt that ends on a block's boundary was excused
that turn, so all 900 were read in one go.

**Fix.** The exception is gone. Every job takes a last turn, even with no token to compute.

**Tests.** `a_crowd_is_answered_a_few_at_a_time_wherever_its_prompt_ends` in `worker/tests/waits.rs`.

**Cost.** A full hit that ends on a boundary now waits for the lane, as every other request does. That is up to 8 ms
within its class. The longest freeze in the case above fell to 0.1 s.
