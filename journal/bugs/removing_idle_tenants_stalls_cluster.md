# Deleting many tenants that had never sent a request stalled the cluster

**Found by** two independent tests (by models), and by the old case of a ledger that grows for ever. It came with [tombstones](late_store_misses_removal.md). 9bb35fe has it too.

**How it showed.** One edit deleted 50,000 idle names. Another tenant got 503 for 18 s, and every ledger grew by 28 MB.

**Cause.** Each name got a tombstone, and one more from each router that had already heard of that. Every node merged, swept for and saved them all.

**Fix.** While over 1,024 names are missing, one that has no entry in the ledger gets no tombstone. A router makes none if another has just made the same. A dead holder and its tombstone count as one of the 10,000 that are remembered.

**Tried first.** Leaving them out only once a store has linked. A cluster without stores then still stalled.

**Cost.** `clean_up_misses_late_store`, which is open: if every router has lost its folder and the store is late, a name that goes in such an edit, and is listed again with an old key before the store returns, keeps its cache.
Only a key that the holder had reaches it. If the name stays away, its blocks are erased as any unlisted name's are, unless they are in [an earlier release's store that joins later](clean_up_spares_old_store.md).

**Tests.** `a_clean_up_leaves_no_entry_for_names_that_were_idle` and `routers_that_see_one_removal_leave_one_word_of_it` in `crates/core/src/ledger/tests/edits.rs`. The one between them is expected to fail.
