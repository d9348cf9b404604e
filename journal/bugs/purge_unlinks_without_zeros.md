# A purge was confirmed with records not zeroed

**Found by** an independent test of the store (by a model).

**How it showed.** Between a third and a half of a tenant's records were unlinked whole. With one damaged head, its records stayed in a live file.

**Cause.** The cleaner deleted the segments that the purge had emptied before the scrub reached them. The scrub chose segments by the owners in their readable heads.

**Fix.** During a purge, a segment that may have the tenant's records is zeroed before it is deleted. Its notes wait until then, or a restart would find it empty and delete it before hearing of the purge. Records without a head are zeroed by any purge, and a new kind of entry says how many such bytes are zeros already, so that each start does not write them again. Earlier releases skip that entry.

**Test.** `a_purge_zeroes_segments_that_it_empties_and_records_that_have_lost_their_head` in `crates/server/src/store/tests/losses.rs`. The seeded model found one more gap: heads whose records a power cut had taken kept the tenant's keys.

**Cost.** A purge writes more. A file of heads that is half restored during a purge loses the rest of its segment, since erasing comes first.
