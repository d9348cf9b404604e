# An earlier release's store that joined after a hand-over gave the new holder the last one's cache

**Found by** an independent test of the operator's tools (by a model). Not in 9bb35fe.

**How it showed.** After an upgrade by a second cluster, a name was removed and given to new keys. The old cluster's store was then added with its disk, and the new holder hit all of the last one's prompts.

**Cause.** Old caches went to the keys that each name had when the first old folder was heard of. A holder that had sent no request to the new cluster left no trace of its going.

**Fix.** Until old caches have been given out, a router notes in the ledger each name that it sees get a new holder, or its first. Such a name inherits nothing.

**Cost.** [Past the first 16,384](signups_cost_old_caches.md), names are noted by one of as many lots, so that a cluster keeps little for a store that never comes. A tenant that shares its lot with such a name gets nothing from a late store.
A name that changes hands while no router with a folder sees it is still taken for its first holder's.

**Tests.** `an_old_store_that_comes_late_gives_its_caches_only_to_those_who_had_the_names_at_first` in `crates/core/src/ledger/tests/upgrade.rs`, and `test_an_old_store_that_joins_late_gives_a_later_holder_nothing` in `tests/versions/test_upgrade.py`.
