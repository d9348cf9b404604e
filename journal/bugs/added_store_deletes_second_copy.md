# Stores deleted copies that a new store had not taken

**Found by** an independent test (by a model).

**How it showed.** Two stores held two copies of every block. A small third was added, and they deleted 2,944 blocks of which it took 640. The loss of one store then left a fifth of the prompts cold.

**Cause.** A run was deleted on its home's word, and the other keepers' answers were thrown away.

**Fix.** A run is deleted only if every keeper has counted it.

**Test.** `test_a_new_store_that_lacks_room_costs_no_copy` in `tests/storage/test_store_copies.py`.

**Cost.** None.
