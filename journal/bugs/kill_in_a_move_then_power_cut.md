# A kill in the middle of a move, and then a power cut

**Found by** reading the source (by a model). It was a lead, and we could not make it lose anything.

**The worry.** A killed cleaner leaves a run on disk twice, with the new copy unsynced. If the next start freed or deleted the old copy, a power cut would take both.

**Why it holds.** Since `repaired_segment_deletes_newer.md`, a duplicate is shelved and never noted as free. Segments that a start finds count as unsynced, and one with shelved runs is deleted only after all of those have been synced.

**Test.** The seeded test in `crates/server/src/store/tests/model.rs` mixes kills and power cuts with cleaning.

**Cost.** None, since nothing has changed.
