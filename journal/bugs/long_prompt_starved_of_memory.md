# Newer small requests kept passing one that waited for memory

**Found by** an independent test (by a model).

**How it showed.** Small requests pinned a tenth of each of two workers. A prompt that needed 94% of one was refused
after its tenant's 30 s, though either worker would have drained in 2 s.

**Cause.** Only the wait for compute gained anything with time. Memory went to whoever fitted.

**Fix.** The oldest request that fits nowhere claims the emptiest worker at its router. Newer requests count 2.5 s
against that worker, so it drains while others have room, and nothing is refused for the claim. The prompt was answered
after 3.5 s.

This is partly fixed. Other routers do not hear of a claim, so their traffic can still starve the request. Workers would
have to pass claims on, and a request that is held at a door has no job with which to tell them. Engines are left out.

**Tests.** `newer_requests_leave_one_worker_to_a_prompt_that_fits_nowhere_unless_they_must_use_it` in
`routing/tests/waits.rs`. The case of two routers is expected to fail in `tests/test_waits.py`.

**Cost.** While a claim lasts, one worker's sessions are copied elsewhere.
