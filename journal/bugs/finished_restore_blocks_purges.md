# After a purge in the middle of a restore, the finished restore holds up purges

**Closed** by [the offline restore](../store-restore.md), which removed the waits that this page describes.

**Found by** an independent test of the operator's tools (by a model), in 3 of about 420 random restores. 9bb35fe confirms.

**How it shows.** A copy of a segment's heads stands within a head of a tenant that is then purged, and no other tenant's head follows. The copy ends. Every new purge then exits 1 for ten minutes. Nothing is lost or leaked.

**Cause.** The first purge erased the first half of the head, and its run with the tag. The second half names nobody, and no head after it shows that all its records are known. So it looks like part of a head whose records are still to come.

**Considered, and not built.**
- Erasing a last piece that does not begin like a head. If the copy has stalled again within the next head, the piece includes the start of that one, and another tenant loses a run. A loss is worse than a wait.
- Leaving the head's length and offset when the first half is erased. Its run's tag is gone by then, so the offset names nobody either, and the zeros after it would read as a head without an owner.

**Test.** `the_second_half_of_a_purged_last_head_holds_up_no_purge`, which is expected to fail.
