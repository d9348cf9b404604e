# One deleted segment kept a purge from all later ones

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A segment of a running store was deleted. From then on no purge overwrote anything in a later segment, and the log named no file.

**Cause.** A purge always took the first segment that had the tenant's records, and that one's heads could not be read.

**Fix.** A purge passes over a segment that fails, and names it once only such are left. If its heads are gone, the catalog still knows its runs, so those of other tenants move and the records are zeroed through the open file.

**Test.** `test_a_segment_that_was_deleted_does_not_keep_the_others_from_being_erased`.

**Cost.** If the heads were only away and come back alone, the log asks for them to be deleted before the next purge is confirmed.
