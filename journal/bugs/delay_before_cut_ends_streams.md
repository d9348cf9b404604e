# A cut of 7 s that follows a short delay ended engines' streams

**Found by** an independent test of the last fixes to waits (by a model). [The fix for slow round trips](slow_round_trip_kills_links.md) caused it.

**How it showed.** A round trip of 0.7 to 1 s for two or three seconds was followed within a second by a cut of 7 s. In each of 6 runs, 3 to 8 of 12 streams ended in an error, and none did before that fix. With 5 s between the delay and the cut, none did.

**Cause.** A link's limit on TCP's pauses follows its round trip and eight times its deviation, so it is several seconds just after a change, and stays so through a cut. The dialler still gives the old link only 1.25 s to speak once new connections pass.

**Fix.** [A job now outlives its link](../relinking.md), so a bridge with jobs takes the new link at once. The limit on TCP's pauses is as it was.

**Test.** `test_streams_outlast_a_cut_that_follows_a_short_delay`.
