# A slow peer was waited for until the deadline

**Found by** an independent test of the core (by a model).

**How it showed.** A worker's link to its peers passed 40 KB/s. Idle workers copied from it until the deadline, though
the store had the prompt. That refused a request, and cut a stream that had moved.

**Cause.** A peer was given up only after 4 s with no block at all.

**Fix.** That rule is replaced by one on lag. A fetch adds up the time for which its job has waited for records, and
takes off what the records should have taken: at the pace of copying, or of computing if the peer says that it is
computing them. The sum never falls below zero, so a fast start buys no credit. At 3 s the job turns to the store and
its lane, and asks for no other peer, since the slow link may be its own.

The 3 s are what is left of the deadline after 2 s of a worker's silence and 3.5 s to read the longest prompt. Racing
the peer with the lane would not do: both work from the same end, and the lane alone is too slow for a copy that counts
as waiting.

**Tests.** `a_slow_peer_costs_at_most_three_seconds_more_than_the_store` in `worker/tests/waits.rs`.

**Cost.** A job that follows a peer's compute gives up after 3 s of that peer's queue, where it had 4 s for each block.
It then computes the blocks a second time. Routers still plan copies from a slow peer, and each such request loses 3 s.
