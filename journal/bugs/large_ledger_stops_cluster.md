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

**What is left.** The parts do not wait for the link, so a node that has none of them needs them to fit 128 MiB. By their size that is about 1.5 million tenants. It has not been tried.

**Tests.** `the_ledger_forgets_old_holders_and_no_purge` and `a_large_ledger_travels_in_parts_and_only_where_it_differs` in `crates/core/src/ledger/tests/edits.rs`, and `tests/test_large_ledger.py`.
