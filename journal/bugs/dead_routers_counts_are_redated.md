# A pause lengthens the minute of a router that died in it (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** A router was killed during another's pause of 16 s. Its requests then counted for 75 s, against 62.

**Cause.** `Arbiter::handle` dates the dead router's clock by when its last `Hello` is read.

**Proposed fix,** not tried. Never move a known clock back.

**Test.** `test_a_pause_does_not_lengthen_the_minute_of_a_router_that_died_in_it`, which is expected to fail.
