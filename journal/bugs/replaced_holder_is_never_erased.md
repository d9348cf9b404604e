# A holder that began beside a stale file was never erased

**Found by** an independent test of the [trails](revoked_key_inherits_cache.md) (by a model).

**How it showed.** A name went from A to B while one router's file lagged, and later to C. B's blocks stayed on disk for good. So did those of a holder whose end only new routers had read.

**Cause.** Erasure needed every trail to be broken. A stale router's guess hid the break, and a stopped router's trail never got one.

**Fix.** Routers consent as soon as any trail has left the holder, unless their own file still has it. It is removed at once if all have consented, some router saw its keys go, and no trail has
other keys for it. Otherwise it is removed after an hour. A guess alone starts that hour only while every router consents, so a stale file erases nothing that another lists.

**Cost.** Each holder in doubt carries routers' consents. Without them all, its blocks stay on disk for an hour.

**Test.** `test_a_cache_is_erased_once_every_router_has_read_the_hand_over` in `tests/tenants/test_holders.py`, and three in `crates/core/src/ledger/tests/lags.rs`.
