# A peer's answer credits a store with another kind of engine's blocks

**Found by** reading the source (by a model). It is what remains of [`two_kinds_share_store_credit`](two_kinds_share_store_credit.md), and costs only recomputes.

**How it shows.** While a new router of a partitioned fleet covers no partition, it credits stores with blocks that its engines cannot load.

**Cause.** It takes stores' ranges from a peer, and neither question nor answer names a kind.

**Fix.** The question now has the names of the prompt's chunks in each kind, and the answer says which of them each store has. They cost 8 bytes a chunk and kind, and only while the asker covers no partition.
The asking router cannot work the kind out alone: a store's slot and range say nothing of it, and the names that do are in the partition that it lacks.
To credit no told range would need no new message. But a fleet of one kind would then recompute stored prompts whenever a router starts, which is the commoner and the larger loss.

**Test.** `a_router_that_asks_another_credits_no_store_with_another_kinds_blocks`.
