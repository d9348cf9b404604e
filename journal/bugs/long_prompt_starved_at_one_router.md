# A long prompt can starve for memory even at one router

**Found by** an independent test of the fixes to waits (by a model).

**How it showed.** Small requests pinned up to a quarter of a worker. A prompt that would have fitted after 2 s of
draining was refused at its deadline, if there was one worker, or if all of them were batch work.

**Cause.** A [claim](long_prompt_starved_of_memory.md) is only a price, which holds nothing back where there is no other
worker. And batch work makes no claim, even against its own class.

**Fix.** A claim carries its class, and counts against that class and lower ones. From its second second it is firm for
4.5 s in every 15: a heavy tenant's request that would be in its way then waits at the door if it has no other worker.
That wait ends when half of the usual deadline [and time for its own compute](claim_gets_fitting_prompt_refused.md) are left, and does not count towards an overload. A claim reserves only
the blocks that it needs, so in a fleet that is full of small requests it holds nothing back.

A longer hold would drain no more, because the first requests held would have to go by then. So where there is one
worker and its answers last over 4.5 s, either they or the long prompt must be refused, and it is still the long prompt.

**Tests.** `a_long_prompt_gets_the_only_worker_from_small_ones` and
`a_long_batch_prompt_gets_a_worker_from_small_batch_ones` in `routing/tests/waits.rs`, and
`test_a_long_prompt_gets_its_memory_and_no_small_one_is_refused_for_it` in `tests/routing/test_waits.py`.

**Cost.** With no other worker, small requests wait up to 4.5 s for the drain, and then for as long as the long prompt
leaves them no memory.
