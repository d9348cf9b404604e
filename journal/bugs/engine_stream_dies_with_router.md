# An engine's stream ends with its router

**Found by** review.

**How it shows.** When a router or a cell is lost, a stand-in's stream can be resumed elsewhere, and an engine's cannot.

**Cause.** Only the router has the stream's trail, and only the client knows how much it has received. An engine's events are relayed as they are, with no id by which the client could say so.

**Still open,** and no fix was tried. A repeat can be checked only against a digest of what the client has. So every event would need an id with that digest, since a stream can break between any two.
That would serve greedy and seeded streams. A sampled one also needs its tokens, which its bridge would have to keep. For a lost cell, the router that the client is linked to would have to be sent the trail.

**Test.** `test_an_engines_stream_can_be_resumed_once_its_router_has_died`, which is expected to fail.
