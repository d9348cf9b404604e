# A pause lengthens another cell's minutes (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** A router was paused for 9 s while another cell served its first request with a limit. Usage that began 12 s after the pause then counted there for 67 s.

**Cause.** `Arbiter::take_in` sets a router's clock from the first of its messages that it reads, however long that lay in the socket. Between cells nothing corrects it.

**Proposed fix,** not tried. Let any message that shows a later clock move the known one forward.

**Test.** `test_a_routers_pause_does_not_lengthen_another_cells_later_minutes`, which is expected to fail.
