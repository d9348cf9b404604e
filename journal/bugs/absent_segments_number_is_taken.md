# A new segment took the number of an absent one

**Found by** an independent test of the fixes to the store (by a model).

**How it showed.** The newest segment was moved back over a new one of the same name. The store went on writing to the unlinked file, and confirmed a purge with the tenant's records in the returned one.

**Cause.** The next number came from the files that were there, and nothing checked that a name still belonged to the open file.

**Fix.** The file `next-segment` keeps numbers from being used again. As that file may be missing too, a segment also compares its inode with its name's. One that has been replaced touches neither name again: its runs move to a new segment, and the folder is read anew. A purge looks for returned files before it is confirmed. The file `segment-digest` shows that a whole segment is away, so the engines' files that only it names are kept for ten minutes.

**Test.** `the_newest_segment_comes_back_whole_after_writes_and_a_purge_reaches_it` in `crates/server/src/store/tests/returns.rs`, and `files_outlast_starts_without_the_segment_that_names_them` in `crates/server/src/transfer/tests/restarts.rs`.

**Cost.** Four calls of `stat` a second for each segment, and two for each write of heads. Without `next-segment`, a copy made in place over the new segment still destroys that one.

**Other ways.** We first took any growth of any segment's path for a return. The seeded model failed: a folder in the place of the heads counted as a longer file, and reading the segments again dropped one that was still being served. Only plain files count now, which `a_folder_in_the_place_of_a_file_is_no_reason_to_read_the_segments_again` checks.
