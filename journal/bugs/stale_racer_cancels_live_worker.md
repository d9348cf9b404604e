# A racer that was behind cancelled the worker that was ahead

**Found by** an independent test (by a model), of 0.2.0. It came with races, so 92908b1b did not have it.

**How it showed.** A stream on a slow stand-in began a race, and the racer was paused for 8.5 s. As it woke, the worker that was giving tokens lost its job, and the stream stalled for 6 s.

**Cause.** A racer begins behind the client's place. If it then fell silent, it was kept as a spare, and a spare takes over with its next token, even one that the client has had. Catching up earns no time, so the deadline could pass.

**Fix.** A spare that does not race is never behind. A silent attempt is kept only if it is level with the client, and ends as soon as a rival passes it. When a lead fails, the rival that is furthest along follows it.

**Tests.** `a_racer_that_falls_silent_while_it_is_behind_never_replaces_the_try_that_is_ahead` and `a_silent_try_that_a_rival_has_passed_never_replaces_it`, in `crates/routing`.

**Cost.** None that we know of.
