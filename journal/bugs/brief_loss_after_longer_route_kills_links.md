# After a spike of delay, a brief loss on a distant link cut engines' streams

**Found by** an independent test of the last fixes to waits (by a model). 9bb35fe has it too.

**How it showed.** A link with a round trip of 0.1 s had one of 0.6 s for a second. Twelve seconds later its packets were dropped for 1 s, and 8 to 12 of 12 engines' streams ended in an error. Without the spike, or at 30 ms, none did.

**Cause.** The kernel aborts the link for `TCP_USER_TIMEOUT` at the loss's first timeout. Bare sockets do the same on Linux 7.3, and survive without that option.
It is inferred that the ten seconds run from the spike's needless resending, whose time is kept while the link always has bytes in flight.

**Fix.** [A job now outlives its link](../relinking.md). The kernel still aborts the link, which costs a snapshot, and a stand-in its jobs.

**Not tried.** Doing without that option, on which links between other nodes rely.

**Test.** `test_streams_outlast_a_brief_cut_long_after_their_route_grew_longer`.
