# A drain silences a stream that has no version (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** Without `--weights-version`, a greedy stream had had 700 tokens when its sound engine was drained. It was silent for 18.7 s, while another wrote it all again. With a version the pause was 0.2 s.

**Cause.** `Trail::tokens_to_repeat` gives 0 for a stream that could go on from its ids. It does not know that the next bridge must repeat it all, for lack of a version.

**Proposed fix,** not tried. Count all tokens if the trail has no version. Better, leave a working engine only once the next has caught up.

**Test.** `test_a_drained_engines_stream_flows_until_another_has_caught_up`, which is expected to fail.
