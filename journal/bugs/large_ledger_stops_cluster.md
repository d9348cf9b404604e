# A ledger over 32 MiB kept every node from linking

**Found by** two independent tests, of the operator's tools and of recorded histories (by models).

**How it showed.** Tens of thousands of tenants with long names were deleted. The nodes were never told, and no node could link afterwards.

**Cause.** Every name that had left the file was [kept for good](ledger_grows_for_ever.md), and the ledger travels as one message. News that was too
large was skipped, and marked as told.

**Fix.** An entry has a hash in place of the name, only tenants that have sent a request have one, and dead ones are forgotten. A node that cannot be told
loses its link, so that it confirms nothing.

That left the ledger one message, so about 500,000 live tenants still stopped nodes from linking. Now the welcome and the hello carry a digest of each shard, and only the shards that
differ are sent, about 4,000 tenants to a message. Routers that join each other trade in the same way, where they had sent the whole ledger every two seconds. What a book says of its heritage
comes last, since a router that heard it first would give out caches without knowing their former keys.

The parts did not wait for the link, and were cut by the number of tenants. With 2.2 million tenants no worker ever linked, since the backlog passed 128 MiB. Nor did one with 16,000 tenants of 500 keys, since a part passed 32 MiB.
Parts are now cut by their bytes, and each is encoded only when the link has written all before it. Nothing passes them, so a node still has the ledger before it is told that it has caught up.

**What is left.** A part is at least a shard, which is a 256th of the tenants, and [must fit a message](key_history_stops_cluster.md).

**Cost.** The ledger's format and the links' handshake changed, and an entry no longer shows its tenant's name. A link's later messages wait behind a ledger's parts. The change to links was timed only [together with the other fixes](../cost-of-fixes.md).

**Tests.** `the_ledger_forgets_old_holders_and_no_purge` and `a_large_ledger_travels_in_parts_and_only_where_it_differs` in `crates/core/src/ledger/tests/edits.rs`, and `tests/clusters/test_large_ledger.py`.
