# A round trip of over a second ended links, and with them engines' streams

**Found by** an independent test of clients' records (by a model). [The fix for healed cuts](healed_cut_still_ends_streams.md) caused it, and 9bb35fe does not have it.

**How it showed.** With a round trip of 1.3 to 1.5 s and no loss, links between a router and its bridges were lost, and up to 12 of 12 streams ended in an error.

**Cause.** `TCP_RTO_MAX_MS` limits TCP's first pause too, and not only its back-off. With that at a second, it resent everything before the acknowledgement could come, and the kernel aborted the link for a timeout. The likely path, which was not traced,
is that `TCP_USER_TIMEOUT` runs from the first of those resendings.

**Fix.** A link that writes reads its round trip from the kernel once a second. Its limit is twice the pause that TCP would begin with, or a second if that is more.

**Test.** `test_streams_outlast_a_round_trip_of_over_a_second` in `tests/routing/test_round_trips.py`.

**Under congestion.** A trial of 48 workers with a dip of 2 s ran with debug builds on three cores that it nearly filled. It had refusals in all three runs with this fix, while the machine was busy, and none in three runs without it, two of them on a quieter machine.
Side by side, builds with and without it both held with 12 workers, and both had refusals with 24. So want of CPU is the likely cause, but no release build was tried.

**Cost.** A look at the clock for each write, and a system call a second for each busy link. After a cut, a link whose round trip is long or uneven comes back later than within a second.
Links that carry engines' blocks keep the fixed limit, so on such a path a transfer of over ten seconds may fail, and its blocks are then computed.
