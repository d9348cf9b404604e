# `open_requests` reached five of four while an arbiter was paused

**Found by** an independent test of recorded traffic (by a model), once, 1.3 s after a router's pause had begun.

**How it showed.** A request began while another, whose place it had, had not yet sent its last byte.

**Cause.** An ended request [waits for the arbiter's receipt](ended_request_is_still_open.md) for up to 1.25 s from its own end. The arbiter is passed over 1.25 s after its last greeting, and the next one knows that the place is free.

**Fix.** The wait also ends once the arbiter has been silent for a second.

**Test.** `test_a_request_whose_place_is_given_away_has_ended_although_its_arbiter_is_paused`.

**Cost.** None. Two such requests can still overlap by the round trip of a receipt, since the place must be free before the client has the last byte.
