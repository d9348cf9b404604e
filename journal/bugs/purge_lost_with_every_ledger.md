# A purge was confirmed while the only store was down

**Found by** an independent test (by a model).

**How it showed.** `purge` exited with 0 beside a stopped store. The router lost its folder, and all 4,096 purged tokens hit again.

**Cause.** Only linked nodes were waited for. Nothing recorded which stores exist.

**Fix.** The ledger lists cells, stores and routers (`crates/core/src/ledger/members.rs`). `Directory::confirm` checks every purge, removal and share against that list. `quillpath node forget` strikes a member off, and whatever runs is listed again. Members go by name and not by an id in their folder, or every replaced disk would need a command.

**Test.** `test_a_stopped_store_is_pending_until_it_confirms_or_is_forgotten` in `tests/clusters/test_members.py`. Seeded histories of kills and lost folders are beside it.

**Cost.** These commands fail while a store is down, and taking one away needs a command. A store that has not linked since the upgrade is on no list.
