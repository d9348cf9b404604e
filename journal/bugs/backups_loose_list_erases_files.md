# A backup's `loose-files` is believed after `cp`, and a start erases restored files

**Found by** an independent test of the store (by a model). It is a regression from d1a0ea8.

**How it showed.** A running store was backed up, small files first. The backup was copied over its folder in place, and the store started before the segments were back. It erased all 44 engines' files that were saved during the backup.

**Cause.** The list was tied to its file's inode and time of birth, and a copy over that file keeps both. The old list's range of coming numbers named every later file.

**Fix.** The list also holds the time of its writing, and counts only if its file's ctime is within a second of that. No copy can keep a ctime. A list that does not count only makes files stay longer.

**Test.** `a_backups_list_of_loose_files_condemns_none_when_copied_over_the_stores_own` in `store/tests/headless.rs`.

**Cost.** The list's format changes; no release has it. If the file's owner or mode is changed between a kill and the next start, or the file system's clock is over a second off, the files that the kill left hold up new purges for ten minutes.
