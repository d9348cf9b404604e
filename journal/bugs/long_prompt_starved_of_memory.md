# Newer small requests kept passing one that waited for memory

**Found by** an independent test (by a model).

**How it showed.** Small requests pinned a tenth of each of two workers. A prompt that needed 94% of one was refused
after its tenant's 30 s, though either worker would have drained in 2 s.

**Cause.** Only the wait for compute gained anything with time. Memory went to whoever fitted.

**Fix.** The oldest request that fits nowhere claims the emptiest worker at its router. Newer requests count 2.5 s
against that worker, so it drains while others have room, and nothing is refused for the claim. The prompt was answered
after 3.5 s.

At first other routers did not hear of a claim, and their traffic still starved the request. A router now sends its
claim to the worker ten times a second, and the worker reports the foremost with its load. Claims are ordered by class
and time waited, since ranks come from clocks that may be an hour apart. Engines are left out: they queue for memory
themselves. [One worker, and batch work](long_prompt_starved_at_one_router.md), needed more.

**Tests.** `newer_requests_leave_one_worker_to_a_prompt_that_fits_nowhere_unless_they_must_use_it` in
`routing/tests/waits.rs`, and `test_a_long_prompt_is_not_passed_for_ever_by_another_routers_small_ones` in
`tests/routing/test_waits.py`.

**Cost.** While a claim lasts, one worker's sessions are copied elsewhere. There is a new order on the wire, and a byte
more in each load.
