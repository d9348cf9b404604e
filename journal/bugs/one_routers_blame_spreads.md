# One router's trouble made sound routers refuse, or kept them from shedding

**Found by** an earlier check of the promises (by a model).

**How it showed.** A router with a link to one worker of eight blamed a tenant for its own queue. A sound router then
shed that tenant's burst within a second, though it was 3 s of the fleet's work. And a router that stalled again and
again kept every other from declaring an overload.

**Cause.** Another router's blame counted as soon as a fifth of the latest requests were held, which any burst does. A
woken router's jobs excused a growing queue for as long as there were any.

**Fix.** Another's blame counts only once new requests have kept being held here for 2 s, as an overload must last
anyway. Excuses run out after 10 s, until there has been a gap of 3 s in them.

Dropping the relay would be simpler, but then the first router to shed leaves the others' queues long, and that is why
it was built.

**Tests.** `another_routers_blame_counts_once_many_requests_have_kept_waiting_and_is_not_passed_on` and
`a_router_that_keeps_stalling_does_not_stop_others_shedding_for_ever` in `admission/tests.rs`.

**Cost.** None on four seeds of the simulated shortage, which gave the same figures with and without the 2 s.
