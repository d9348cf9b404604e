# `open_requests` reached five of four while an arbiter was paused

**Found by** an independent test of recorded traffic (by a model), once, 1.3 s after a router's pause had begun.

**How it showed.** A request began while another, whose place it had, had not yet sent its last byte.

**Cause.** An ended request [waits for the arbiter's receipt](ended_request_is_still_open.md) for up to 1.25 s from its own end. The arbiter is passed over 1.25 s after its last greeting, and the next one knows that the place is free.

**Fix.** The wait also ends once the arbiter has been silent for so long that it is passed over.

**Failed at first.** It ended after a second of silence, to allow for routers that had heard an earlier greeting. A round trip that suddenly grows to 0.8 s leaves a gap of up to 1.05 s, and `test_so_it_does_if_the_routers_are_far_apart` failed.

**Test.** `test_a_request_whose_place_is_given_away_has_ended_although_its_arbiter_is_paused`.

**Cost.** None. Two such requests can still overlap by the round trip of a receipt, since the place must be free before the client has the last byte. At different routers they can by the 0.25 s between greetings, when an arbiter falls silent.
