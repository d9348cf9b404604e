# A move deleted the new block secret's blocks

**Found by** an independent test of stores and disks (by a model).

**How it showed.** After a change of the secret, one of two stores was paused, so the other took the new writes. The first woke and said that it held them, though under the old secret. The only usable blocks were deleted, and half of the tokens hit.

**Cause.** Only a worker's link knew its secret. Between stores, two secrets' blocks had one name.

**Fix and cost.** Each run carries its secret's id, on disk and between stores. See `../secrets-between-stores.md`.

**Test.** `test_a_move_to_a_store_that_has_another_secrets_blocks_loses_neither` in `tests/storage/test_store_secrets.py`.
