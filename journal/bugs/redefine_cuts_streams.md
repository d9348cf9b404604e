# `redefine` cut accepted streams

**Found by** independent tests of operators' tools and of the core (by models).

**How it showed.** Streams stalled for 9 s and ended in an error, though their workers were alive. That happened even if the
change was undone two seconds later.

**Cause.** The old workers were turned away at once, which closed their links. Their pool was then dropped as an empty
rival, so a stream went on waiting at a pool that returning workers no longer joined.

**Fix.** Each request holds its model. While any does, the old definition's workers stay linked, with no new requests, and
its pool is kept. All of them stay, and not only those with jobs, so that a stream can still fail over.

**Test.** `test_a_new_definition_lets_accepted_streams_finish`.

**Cost.** Old workers are turned away only after the router's last request for them.
