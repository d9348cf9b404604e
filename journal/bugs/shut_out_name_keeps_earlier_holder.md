# An earlier holder's blocks stay while its name has no keys (open)

**Found by** the seeded histories, once they checked what an hour's wait erases.

**How it shows.** Only routers with empty folders read a hand-over. Before the hour is over, the name is deleted and then listed with no keys. The first holder's blocks stay for as long as it has none. No key reaches them.

**Cause.** A router that has seen no key of a name cannot tell its holders apart. It stands by each that is open, so that [a shut-out tenant loses nothing](purges_hurry_removal.md).

**Not tried.** Any key for the name, its deletion or a `purge` ends it.

**Test.** Two that are expected to fail, in `crates/core/src/ledger/tests/lags.rs` and `faults.rs`.
