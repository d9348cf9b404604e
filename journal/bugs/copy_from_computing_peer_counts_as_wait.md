# Following a peer's compute counted as waiting

**Found by** an independent test (by a model).

**How it showed.** A prompt of 206,000 tokens reached two routers at once. The second job was sent to copy only its
opening, followed the first job's compute from there, and was refused on an idle fleet.

**Cause.** The router's plan said from where the peer was still computing, and knew that only if it had already heard of
the peer's job. A peer passes on all that it gets, whatever the plan says.

**Fix.** The guess is gone from the plan. The peer tells the fetch when its blocks begin to come from compute, and
passes that on if it is itself following another.

**Tests.** `a_peer_is_followed_while_it_computes_and_that_time_is_the_jobs_own` in `worker/tests/waits.rs`.

**Cost.** One more message in such a copy, and a change to the wire.
