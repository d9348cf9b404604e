# An earlier holder's blocks stayed while its name had no keys

**Found by** the seeded histories, once they checked what an hour's wait erases.

**How it shows.** Only routers with empty folders read a hand-over. Before the hour is over, the name is deleted and then listed with no keys. The first holder's blocks stay for as long as it has none. No key reaches them.

**Cause.** A router that has seen no key of a name cannot tell its holders apart. It stands by each that is open, so that [a shut-out tenant loses nothing](purges_hurry_removal.md).

**Fix.** That exception is gone. A router's word is asked only about a holder whose name some router has found in other hands, and one that has seen no key now vouches for none. Erasing gives nobody a cache.

**Cost.** A shut-out tenant loses its cache after an hour if a new router's stale file had other keys for its name, and no router that saw its own keys is left. The ledger cannot tell that from the history above.

**Tests.** `a_hand_over_that_only_new_routers_find_is_erased_though_the_name_is_then_shut_out` in `crates/core/src/ledger/tests/lags.rs`, and the last in `faults.rs`.
