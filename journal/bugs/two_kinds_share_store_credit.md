# A store was credited with another kind of engine's blocks

**Found by** review.

**How it showed.** Routers credited a store with a prompt whose blocks no running engine could load. It cost recomputes, and never a wrong answer.

**Cause.** A store announced a chunk only by its tokens' hash, which says nothing of the layout or the block secret.

**Fix.** A store does not know a block's kind, but every release has filed the block under a name that covers it. So stores now also announce the name of each chunk's last block, in two new events.
Bridges say in their offers which kinds they load, and a router derives the names from that. An engine's score and plan count only its own kinds, and `/explain` credits a store with what any engine can load. Nothing on disk changes.

**Tests.** `tests/storage/test_store_credit.py`, and `test_each_engines_score_counts_only_the_stored_blocks_of_its_kind`.

**Cost.** An engine's chunk takes a second entry of 8 bytes in the index, and two events that are not merged with their neighbours. A lookup takes one more hash and probe for each stored chunk and candidate. We did not time it.

**Where credit is as before.** Credit is withheld only where the kind is known to differ, so a fleet of one kind loses none. The kind is not known:

- if the store, the bridge or the router is of 0.2.0;
- while no engine of the model has a plug-in, when no engine loads from a store;
- while a new router of a partitioned fleet covers no partition, and takes stores' ranges from a peer's answer. That was [a bug of its own](told_credit_has_no_kind.md).
