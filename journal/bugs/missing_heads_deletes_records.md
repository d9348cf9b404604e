# A file that was away for three seconds cost every block

**Found by** an independent test for lost data (by a model).

**How it showed.** One `.heads` file was moved away at a start, and put back. The store had emptied its `.records`, and dropped the runs in other segments that hung from those.

**Cause.** Opening a segment created whichever file was missing, and cut off records that had no head. Orphans were noted as freed.

**Fix.** Opening changes no file, and half a pair counts as a segment that cannot be opened. Runs that are of no use at a start are *shelved*: not held, but not noted as freed either. The folder is looked at every second, and read again when a segment appears or a torn one grows. For ten minutes a torn segment is deleted only for room. Engines' files that are missing at a start, or with their whole folder, are treated alike. A deletion empties the heads first, so that a crash in it cannot look like half a pair.

**Test.** `files_that_are_away_or_half_copied_cost_nothing_and_are_taken_back` in `crates/server/src/store/tests/losses.rs`, and `a_folder_of_files_that_is_away_costs_no_block` among the tests of transfers.

**Cost.** A listing of the folder each second. Segments that are wholly absent [needed more](absent_segments_number_is_taken.md).

**Other ways.** We first deleted a lone empty file as a crash's remains. The seeded model showed that wrong: a power cut emptied one file, the other was away, and on its return it was half a pair for good, which blocked every purge. Lone empty files are now left alone.
