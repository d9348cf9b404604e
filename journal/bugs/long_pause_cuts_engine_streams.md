# A router's long pause cut engines' streams

**Found by** an independent test of the fixes to waits (by a model).

**How it showed.** A router was paused for about 11 s, and all its engines' streams ended in an error, in 6 of 6 pauses. With 9bb35fe that happened in 2 of 3.

A second test (by a model) had them cut by pauses of 9.5 to 9.9 s too, in 6 of 7 runs (`pause_under_ten_seconds_cuts_streams`): the silence counts from the last probe, up to 0.75 s before the pause.

**Cause.** A node gives up a link that is silent, and its jobs go with it. No other link can finish an engine's stream. [Looking at links more often](healed_cut_still_ends_streams.md) had moved that from 10 to 12.5 s to 10 to 10.5 s.

**Fix.** The limit is 12 s, so the link ends after a pause of 11.25 to 12.5 s, which is no later than it could in 9bb35fe. A cut is still found sooner, by TCP's own limit of 10 s or by a new connection.

The test's pause was shortened to 10.6 s for margin. A second reader (a model) called that looser, and it is 11 s again.

**Cost.** A node keeps a frozen router's jobs for 2 s longer.

**Closed later.** Any such limit cut the streams of a longer pause. [A job now outlives its link](../relinking.md), and a bridge keeps it for about 30 s of its router's silence.

**Test.** `test_an_engines_running_stream_outlasts_a_long_pause_of_its_router`, with pauses of 11 and 14 s.
