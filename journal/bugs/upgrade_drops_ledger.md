# Folders of 505a473 were taken for damaged

**Found by** an independent test of the [trails](revoked_key_inherits_cache.md) (by a model).

**How it showed.** After an upgrade every node started without its ledger, and every cache was cold.

**Cause.** Holders and the roster changed their form, and nothing read the old one.

**Fix.** A holder's records of keys become a trail from all the keys that it has had to those that it holds. The old roster gives each name's last keys.

**Test.** `a_ledger_that_has_records_of_keys_gives_the_cache_to_those_that_were_held` in `crates/core/src/ledger/tests/upgrade.rs`.
