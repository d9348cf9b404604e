# A late store keeps a replaced holder's blocks for an hour if a key was added before the hand-over

**Closed** by [declared identity](../identity.md). Edits no longer erase or record anything. A removal is a command that is never forgotten, and `status` counts what a deleted entry leaves. `tests/tenants/test_removals.py` tests both. What follows is from before that.

**Found by** an independent test of the operator's tools (by a model). 9bb35fe never erased them.

**How it shows.** After a full restart, a router with an empty folder reads "A, AB, C" before the store is back. The old cache is out of reach, and is not erased at once, as it is after "A, C".

**Cause.** The router enters the break from AB, and leaves the holder's claim at A. Nobody has then seen A go, so the holder waits as one [in doubt](replaced_holder_waits_an_hour.md) does.

**Why it stays.** Moving the claim on would erase on the word of readings that may be older than the holder. No fix was tried. `purge` does not wait.

**Cost.** None, since nothing was changed.

**Test.** `a_late_stores_holder_is_erased_at_once_though_it_got_a_key_before_the_hand_over` in `crates/core/src/ledger/tests/lags.rs`, which is expected to fail.
