# Two stores on one folder of blocks deleted each other's

**Found by** an independent test of stores and disks (by a model).

**How it showed.** Two stores' `blocks-v3` led to one folder. The second was refused for having no stamp, and told to run `migrate`. After that both ran, and a restart of one deleted 52 of the other's 288 blocks as its own leftovers.

**Cause.** A store that had written no engine's block took any folder, even one with another's mark.

**Fix.** Such a folder is refused by `migrate`, by `restore` and at a first start, and counts as away for a stamped store. `new-disk` overrules that, and then removes the other marks, so a store that was thought gone finds its disk away and deletes nothing. Stores mark under a lock on the folder, since `up` starts them together. A store makes `new-disk` itself just before its first mark, or a kill before that is recorded would leave it locked out. A restore [removes its marks in an order](killed_restore_disowns_blocks_folder.md) that is safe against a kill too.

**Cost.** A store whose own folder was lost needs `new-disk` to use its old disk of blocks. Two stores that 0.3.0 has already let mark one folder are not found out.

**Test.** The two about another's folder in `tests/storage/test_store_slips.py`.
