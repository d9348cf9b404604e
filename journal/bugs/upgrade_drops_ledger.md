# Folders of 505a473 were taken for damaged

**Found by** an independent test of the [trails](revoked_key_inherits_cache.md) (by a model).

**How it showed.** After an upgrade every node started without its ledger, and every cache was cold.

**Cause.** Holders and the roster changed their form, and nothing read the old one.

**Fix.** A holder's records of keys become a trail from all the keys that it has had to those that it holds. The old roster gives each name's last keys.

**Taken out again.** Neither 505a473 nor 6be979a was released, so their readers and the one test of them are gone. The readers for 4998ff3 and 9bb35fe stay.

**Cost.** A node takes a ledger of those two builds for damaged, says so, and starts without it.
