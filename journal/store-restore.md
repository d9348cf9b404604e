# A store owns its folder

## The problem

A store let any program copy a backup into its folder, at any time and in any order. So it had to tell a copy that was under way from damage, and the two look the same. It guessed: it waited ten minutes, or 20 s beside corrupt heads, watched files' times, listed the files that it had itself left without heads, and tried flipping each bit of a damaged head. Each guess had a case on either side. A stalled copy lost blocks, and a damaged head held up purges. Four such bugs were open, and about twenty had been fixed one by one. The crate had grown from 3,100 to 5,500 lines, for a cache that the docs said needed no backup.

## The choice

The operator now says when a restore happens. `store restore` holds the folder's lock, so no store sees half a copy. Whatever a store cannot explain is then damage, and a purge erases it at once.

| Question | Options | Choice |
|---|---|---|
| How is it committed? | Rename the whole folder. Keep generations in subfolders, with a link to the current one. Rename a draft, and roll forward | The last. The folder is often a mount point, which cannot be renamed, and subfolders would change the format for every store. The committed draft has a name that earlier releases refuse |
| Merge with the folder's blocks, or replace them? | | Replace, and only with `--replace`. Earlier releases number runs and files from zero, and a file's number is used again for other bytes, so two histories cannot be mixed. Ledgers are merged, since purges are a set |
| What shows that a backup is whole? | A manifest. The files' own checksums | Both. Only a manifest shows a missing segment or a damaged engine's block, but no backup of an earlier release has one |
| A plain copy of a store that was killed | Accept it. Refuse it | It looks just like an interrupted copy, so it is refused. `backup` takes any folder as it is, which is how the operator vouches for it |
| Back up a running store? | Through its admin API. Hard links | Neither. Engines' files are written over in place and purges zero segments, so links are no snapshot. A file system's snapshot is one, and `backup` takes that |

A backup's files lie under `contents`. With the manifest beside them, a copy that had lost only the manifest would have passed for a plain one.

## What stayed, and why

- **Tags, and keeping what is of no use until its room is needed.** Deleting all of that at the start would save about 100 lines more. But a disk that is mounted late, or one damaged file of heads, would then cost terabytes of engines' blocks for good. The rule needs no clock and no guess.
- **One look at files' times, when a purge ends.** `cp` ignores locks, and a purge must be true even so. Scrubbing every segment for every purge would need no such state, but reads all heads each time. If anything has changed, the store reads the folder again, as a restart would.
- **Trying an unreadable segment again.** That is an error that the store has seen, and no guess.

An engine's file now gets its tag after its bytes. It had been the other way round, because a file with no tag held up purges. But a write that is cut short can hold another tenant's bytes, and only the list of loose files had covered that.

## What it cost

- The running store lost 600 lines of 5,600, where we had hoped for 1,000. The two commands take 500.
- A restore needs the store to be stopped, and free disk for the backup beside the old blocks.
- Records that another program overwrites stay credited until they are read, like those that a disk corrupts. Before, the store noticed within seconds.
- A store that is started on a copy that is still being made by hand can lose what has no tag, at the next purge.

## What went wrong on the way

- The first check of plain copies refused any folder that had been purged. Behind a gap of zeros, a run's tag is not counted with its run, and looked like a run with no head.
- `many_clients_get_only_right_blocks_from_small_stores_that_restart` failed once. A file that arrived during a clean stop stayed on disk, and the list of loose files had hidden that. A stopping store now deletes it.
- The model test stopped moving runs, and its own guard said so. The empty segments that the timer kept had been what filled its disk. It now also makes the disk short for a moment.

## What an independent test (by a model) found

- A restore merged the backup's ledger into the folder's even if the folder had none. That rewrote an earlier release's ledger, so `up` no longer asked for its migration, and started cold. A folder with no ledger now takes the backup's as it is.
- A restore was refused if `blocks-v3` led to another disk, which is where terabytes of engines' blocks tend to be. Copying them across after the commit would have needed their room on both disks. They are now gathered on their own disk, and the draft has a link to them, so one rename still commits all.
- With `--from` and `--data` swapped, it filled the backup's folder and reported success.

## Open files

A long run showed a store's open files rising from 86 to 130 in ten minutes. A store keeps one open for each segment, and a segment is 1/128 of its disk allowance, so the count rises for as long as the store is filling. In `test_a_stores_open_files_level_off_once_it_is_full`, 92908b1b went from 18 files to 95 as it filled, and had between 93 and 102 through two more turnovers. Above 32 GiB there is one for each 256 MiB, and small segments from restarts are merged once there are 256 too many. So it is bounded, and nothing was changed.
