# A start in the middle of a restore erases engines' files

**Open.**

**Found by** reading the code for [a related fix](purge_erases_restored_files.md). 505a473 has it too.

**How it shows.** A store on a new disk has taken a write. A backup is copied in, engines' files before segments, and the store starts between the two. It erases all 92 files at once. No purge is needed.

**Cause.** `segment-digest` matches, so no head seems to be missing. At a start, the store cannot tell files that were copied in from those that a crash left without heads.

**Fix.** None has been tried. Keeping all such files for ten minutes would do, but after a crash they would take room that is not counted, and hold up purges for 20 s. Until it is fixed, start the store only when the copy has ended.

**Test.** `test_a_restart_spares_files_that_are_copied_into_a_store_in_use`, which is expected to fail.
