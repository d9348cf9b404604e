# A second prune succeeded before the first had erased anything

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** `tenant prune --yes` failed while a store's `blocks-v3` was away. Run again, it exited with 0, with every block still on that disk.

**Cause.** A store stops listing a name as it begins to erase it, and the command took an empty list for success.

**Fix.** With nothing to list, `--yes` still has every member confirm the ledger.

**Test.** `test_a_repeated_prune_waits_for_a_store_that_is_still_erasing` in `tests/clusters/test_members.py`.

**Cost.** Such a prune also exits with 1 while a router is down.
