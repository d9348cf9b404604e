# A briefly unreadable folder ended the store, and a linked one stopped `up`

**Found by** an independent test of the store (by a model).

**How it showed.** A store exited if its folder or ledger had mode 000 at the start. `up` refused to restart when `stores` was a symbolic link.

**Cause.** Only the reading of segments was retried. The disk that stores held was measured without following the link.

**Fix.** A system error on a folder that exists is retried every second. One that cannot be made is still a quick error. The folder's own path is resolved first.

**Test.** `test_a_store_waits_for_a_ledger_that_it_cannot_read_yet` in `tests/storage/test_store_handover.py`, and `a_folder_behind_a_link_counts_as_the_stores_own` in `crates/server/src/store/tests/losses.rs`.

**Cost.** The store is not ready while it waits.
