# An added store found the old block secret's blocks

**Found by** an independent test of stores and disks (by a model).

**How it showed.** Until its chunks had moved, a new store asked the others, and got the earlier secret's records. So 18,000 to 20,000 of 32,768 tokens hit.

**Cause.** Only a worker's link knew its secret. Between stores, two secrets' blocks had one name.

**Fix and cost.** Each run carries its secret's id, on disk and between stores. See `../secrets-between-stores.md`.

**Test.** `test_a_store_that_was_just_added_finds_the_blocks_of_the_workers_secret` in `tests/storage/test_store_secrets.py`.
