# Streams ended in an error after a cut had healed

**Found by** an independent test of clients' records (by a model). 9bb35fe has it too.

**How it showed.** Packets between a router and its workers were dropped for 7.5 s. All streams ended in an error at 9.3 s, and new requests were served only 2 to 3 s after the network was back.

**Cause.** TCP doubles its pause before each resending, so after the one at about 6.5 s the next would come at 13 s. A node gave a link up only after 10 s.

**Fix.** Links limit that pause to a second (`TCP_RTO_MAX_MS`), so the old connections come back, and engines' streams with them. The tester's case then had 200 whole streams of 200, on stand-ins and through bridges, and new requests were served within 0.9 s.

Linux has that option from 6.15 on, and a proxy may have a back-off of its own. So a node whose link has been silent for about 7 s also tries a new connection. If the router welcomes that and the old link still says nothing, the link is replaced.

**Rejected.** Replacing a link after 3 s. That ends engines' streams which the old link would have finished. A shorter `TCP_USER_TIMEOUT` would close links to a router that is only paused.

**Tests.** `a_link_outlasts_a_cut_of_seven_and_a_half_seconds` in `link/backoff.rs`, and `test_a_stream_outlasts_a_cut_after_which_only_new_connections_pass` in `tests/routing/test_moves.py`.

**Cost.** A few more packets during a cut, and a connection a second from each node to a router that is paused for over 6 s.
A cut that heals in the deadline's last second can still end streams. On an older kernel, so can one of 7 s for engines' streams, or if only one of a node's two links comes back. That was not tried on such a kernel.

A node now looks at a link's silence every 0.5 s and not every 2.5 s, which [at first cut more streams](long_pause_cuts_engine_streams.md) of a paused router.
The new connection [could at first reach another router](trial_reaches_other_router.md).
