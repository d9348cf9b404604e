# Root's restore left files that the store could not open

**Found by** an independent test (by a model).

**How it showed.** On a volume that root owns and the store reaches through its group, the restore succeeded. The store then had none of its 128 blocks, and confirmed no purge.

**Cause.** The files were given to the folder's owner.

**Fix.** They go to the owner of the files that they replace, or else of the folder. If all those are root's and the folder's group may write to it, they are opened to that group. A folder that the restore makes follows the one above it.

**Test.** The first two in `tests/storage/test_store_owners.py`.

**Cost.** On a new volume, all of its group can read restored files, as Kubernetes would allow at the next mount.
