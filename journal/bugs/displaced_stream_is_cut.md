# A 0.2.0 router's streams were cut to make room for moved ones

**Found by** an independent test (by a model). It came with [the fix that has streams take turns](moved_stream_finds_no_memory.md).

**How it showed.** With a router of each release, four streams at the new one lost their worker. Two of four at the old one ended in errors, though their worker was healthy.

**Cause.** A stand-in handed back any router's answers, but a 0.2.0 router never asks for a turn.

**Fix.** [The flag that allows a hand-back](displaced_answer_is_refused_late.md) is off unless a router sets it.

**Test.** The unstreamed case of `test_an_answer_beside_moved_streams_ends_whole_and_pays_once` has a job without that flag. The case with a real 0.2.0 router was run by hand.

**Cost.** During an upgrade, an old router's streams make no room for others.
