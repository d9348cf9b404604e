# A ledger over 32 MiB kept every node from linking

**Found by** two independent tests, of the operator's tools and of recorded histories (by models).

**How it showed.** Tens of thousands of tenants with long names were deleted. The nodes were never told, and no node could link afterwards.

**Cause.** Every name that had left the file was [kept for good](ledger_grows_for_ever.md), and the ledger travels as one message. News that was too
large was skipped, and marked as told.

**Fix.** An entry has a hash in place of the name, only tenants that have sent a request have one, and dead ones are forgotten. A node that cannot be told
loses its link, so that it confirms nothing.

**What is left.** The ledger is still one message, so about 500,000 tenants that have each sent a request would stop nodes from linking. Splitting it
only moves that limit to the link's backlog and the five seconds of a greeting. The cure is to compare digests of the shards before sending any.

**Test.** `the_ledger_forgets_old_holders_and_no_purge` in `crates/core/src/ledger/tests/edits.rs`. `tests/test_large_ledger.py` shows what is left, and is expected to fail.
