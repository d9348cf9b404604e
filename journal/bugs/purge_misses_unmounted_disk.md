# A store confirmed a purge before its disk was mounted

**Found by** an independent test (by a model).

**How it showed.** `blocks-v3` was a mount, and the store started first. `tenant remove` succeeded. Once the disk was mounted, all 16 of the tenant's files were whole, and the store served none of another tenant's.

**Cause.** The store asked only whether `blocks-v3` was a folder, as a bare mount point is. It dropped the runs whose files it did not find, and never looked again.

**Fix.** Before its first engine's file, a store makes an empty folder with a random name both in `blocks-v3` and beside its segments. Every read, save, deletion and listing goes through a handle on which that mark was found, so an unmount cannot come between the check and the call. In a folder with no mark, a file that the heads name is the proof. Without proof the store keeps its runs, takes no save and confirms no purge. It looks every second, and reads the folder again when that returns. An operator gives a lost disk up by making `blocks-v3/new-disk`.

**Test.** `without_its_disk_a_store_saves_nothing_there_drops_nothing_and_confirms_no_purge` and the two after it, in `crates/store/src/tests/absent.rs`.

**Cost.** Three or four more system calls for each engine's block. Deleting `blocks-v3` now takes one more step. Routers go on crediting the blocks that are away, though bridges are turned away and read any copy.

**Other ways.** A mark with a fixed name would let another store's disk pass. Marking at the first start would bind a store that has saved nothing to a bare mount point.
