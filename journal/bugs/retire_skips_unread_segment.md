# A store retired with blocks that it had never read

**Found by** an independent test of stores and disks (by a model).

**How it showed.** A store was restarted on a disk that had gone read-only, and could not open its segments. `node retire` said to wipe the disk, with none of 10,240 sound blocks on another store. SIGTERM gave 0 too. So did SIGTERM while a store still waited to open its folder.

**Cause.** A handover counted what the catalog held, and the catalog holds only what was read.

**Fix.** The store's state names the folder until that has been read, and then the first segment that could not be. It changes under the same lock as the catalog. While it names anything, a retirement fails and SIGTERM gives 1, after copying what can be read. A repair is noticed within a second, and the command can then be repeated.

**Cost.** A store on a read-only disk cannot retire. Opening segments only for reading would let it, but a purge could then not erase what the store serves.

**Test.** The first two in `tests/storage/test_store_heirs.py`.
