# A confirmed purge left half a head on disk

**Found by** a test that was written for [another bug](corrupt_last_head_blocks_purges.md), and passed when it should not have.

**How it showed.** A segment's heads ended within an entry of the purged tenant, whose records were missing. The purge was confirmed, and the piece stayed. It holds parts of blocks' keys, and none of their bytes.

**Cause.** A purge reads only the segments that have its tenant's heads or tags, or records that no head names. This one had none of those.

**Fix.** Heads that end within an entry count as unnamed bytes too.

**Test.** `a_purge_erases_half_a_head_that_is_all_that_is_left_of_its_tenant`.

**Cost.** If the piece ends before its owner, the purge waits, as it does in any other segment.

**A further cost**, which an independent test of this fix (by a model) found. Every purge now reads a segment whose last head is cut. So 24 bytes of a head with no records [hold up](corrupt_last_head_blocks_purges.md) any tenant's purge, and not only that of a tenant in the segment.
