# A lost home restarts a silent stream's wait (open)

**Found by** an independent test (by a model), in two records of cells with silences of 10.5 and 10.6 s.

**How it shows.** An engine's stream comes from another cell. The engine freezes, and 7 s later that cell's router is killed. The client had no token and no error for 15.8 s, in 3 of 3 runs. Either fault alone ends the stream within 9 s. The text and the bill were right. This is a regression: 0.2.0 keeps no replies across links, so its error comes at the kill.

**Cause.** `Link::close` in `crates/cells/src/link.rs` lets kept replies wait `LONGEST_CUT` for the next link, less only the link's own silence. The stream's earlier silence is known only to its home. The two waits add up, to just under 18 s at most.

**What a fix needs.** None was tried. The first router could give up ten seconds after the last piece while it has no link. But a tool call or hidden reasoning keeps a sound stream silent for longer, and a connection that closes for a moment would then cut it. Only the home can tell the two apart, so it must say how long each stream has waited, which changes the wire.

**Test.** `test_a_frozen_engines_stream_ends_in_time_though_its_home_is_lost_too`, which is expected to fail. It kills the router after 5 s, and the error came after 13.6 to 13.9 s in 10 of 10 runs. A run whose kill comes too late counts as a failure too, so that a busy machine cannot make it pass.
