# A store on another volume confirmed a purge for its usual one

**Found by** an independent test (by a model).

**How it showed.** A store restarted with another volume of the same host mounted at its `--data`. A purge succeeded, and the usual volume kept the blocks.

**Cause.** A folder was named by its path and its file system, which a host's volumes share.

**Fix.** The name also has the part of the file system that is mounted there, from `/proc/self/mountinfo`. A volume that is [renamed away](renamed_volume_is_confirmed_for.md) is still confirmed for.

**Test.** `test_a_store_confirms_for_a_wiped_volume_but_not_for_another_of_the_same_disk`.

**Cost.** After a store gets a new volume, the old one must be forgotten.
