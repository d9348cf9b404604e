# Silent connections kept a cluster's nodes out

**Found by** an independent test of tenants (by a model).

**How it showed.** Behind 2,000 silent connections on `--listen`, a restarted worker could not link for over 20 s.

**Cause.** Each of 256 handshakes had 3 s, and none made way.

**Fix.** While all places are taken, a connection that has not greeted within 80 ms is closed. A node greets as soon as it connects.

**Tried.** On paper, closing the oldest handshake of any kind. A whole fleet dials a restarted router at once, and slow but real handshakes would have closed one another.

**Test.** `silent_connections_do_not_hold_up_others`, now with more connections than places.

**Cost.** One that greets and then stalls still has 3 s.
