# Before Linux 6.15, a cut of 7 s ended engines' streams

**Found by** a model, while fixing [streams that ended after a cut had healed](healed_cut_still_ends_streams.md). It was repeated with a proxy whose old connections stay dead, and not on such a kernel.

**How it showed.** A cut between a router and a bridge heals after 7 s. The engine's streams still end in an error.

**Cause.** TCP would next send at about 13 s, which is past the deadline, and only Linux 6.15 and later let a socket limit that pause. The bridge makes a new link, but a job belongs to the old one, and no engine can be asked to repeat a stream.

**Fix.** [A job now outlives its link](../relinking.md).

**Test.** `test_an_engines_stream_outlasts_a_cut_after_which_only_new_connections_pass`.
