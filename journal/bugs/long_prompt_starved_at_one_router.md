# A long prompt can starve for memory even at one router

**Found by** an independent test of the fixes to waits (by a model).

**How it showed.** Small requests pinned up to a quarter of a worker. A prompt that would have fitted after 2 s of
draining was refused at its deadline, if there was one worker, or if all of them were batch work.

**Cause.** A [claim](long_prompt_starved_of_memory.md) is only a price, which holds nothing back where there is no other
worker. And batch work makes no claim, even against its own class.

**Fix.** None yet, for want of time. A claim would have to carry its class, and to hold newer requests at the door
without making them miss their own deadlines.

**Tests.** `a_long_prompt_gets_the_only_worker_from_small_ones` and
`a_long_batch_prompt_gets_a_worker_from_small_batch_ones` in `routing/tests/waits.rs` are expected to fail. Their
control, with two workers and interactive requests, passes.
