# A cell's copy had only the old block secret's blocks

**Found by** an independent test of stores and disks (by a model).

**How it showed.** After a change of the secret, the heir's store showed every block of a conversation, and the heir computed nearly all of them. A router's order found only the plain chunk, and never its twin.

**Cause.** Only a worker's link knew its secret. Between stores, two secrets' blocks had one name.

**Fix and cost.** Each run carries its secret's id, on disk and between stores. See `../secrets-between-stores.md`.

**Test.** `test_a_cells_copy_has_the_blocks_of_the_secret_in_force` in `tests/storage/test_store_secrets.py`.
