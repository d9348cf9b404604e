# Streams end in an error after a cut has healed (open)

**Found by** an independent test of clients' records (by a model). 9bb35fe has it too.

**How it shows.** Packets between a router and its workers are dropped for 7.5 s. All streams end in an error at 9.3 s, and new requests are served only 2 to 3 s after the network is back. Cuts of 6.8 s or less did no harm.

**Cause** (from reading). The old connections are in TCP's back-off, and a node gives a link up only after 10 s, which is past the deadline.

**Not tried.** Dialling a second link after about 3 s of silence, and keeping whichever speaks first.

**Test.** `test_a_stream_outlasts_a_cut_after_which_only_new_connections_pass` in `tests/test_moves.py` is expected to fail.
