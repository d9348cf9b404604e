# A hand-over that a restored router reads first is erased only after an hour

**Closed** by [declared identity](../identity.md). Edits no longer erase or record anything. A removal is a command that is never forgotten, and `status` counts what a deleted entry leaves. `tests/tenants/test_removals.py` tests both. What follows is from before that.

**Found by** an independent test of the operator's tools (by a model). 9bb35fe never erased it.

**How it shows.** A router's folder is backed up at A, and the file gets AB. The router is stopped, its folder is restored, and it starts on C. The old cache is out of reach, and stays on disk for an hour.

**Cause.** It saw A go to C, and nobody saw AB go. The file may have gone "AB, BC, C", which a router that has stopped could still tell of.

**Why it stays.** An erasure cannot be undone, and `purge` does not wait. It is the same doubt as [beside a killed router](replaced_holder_waits_an_hour.md). No fix was tried.

**Cost.** None, since nothing was changed.

**Test.** `a_hand_over_that_a_restored_router_reads_first_is_erased_at_once` in `crates/core/src/ledger/tests/lags.rs`, which is expected to fail.
