# A rotation lost the cache of a store that was late after a full restart

**Found by** an independent test of the [trail of claims](../holders-trail.md) (by a model). No release has it.

**How it showed.** The router had lost its folder, and the store was down. The router read "A, AB, B". When the store was back, B missed what A had stored.

**Cause.** A router that met a holder entered only its last reading, and any hand-over that it had seen.

**Fix.** It enters its steps from the holder's list on, if the holder's routers have stopped or ledgers that were begun apart have met. It does not if the holder is known to have begun after those steps.

**Cost.** A router remembers a name's last eight lists, so a store that has missed more edits brings nothing.
After "A, B, A" the store's cache of A is taken for the last holder's, since it may have begun with that list. It has only what that key sent.

**Test.** `a_cache_that_a_late_store_brings_follows_the_edits_that_were_read_meanwhile` in `crates/core/src/ledger/tests/lags.rs`.
