# A deleted tenant's cache stayed on disk

**Found by** simulated histories with heavy faults, in 31 of 500.

**Cause.** A router ended only the holders that had one of its own last keys, and that it knew of at that moment. It left a holder that only a replaced router had served, or that it heard of later.

**Fix.** A router also ends every holder that it has followed. Any other is erased once [every router has missed the name](new_router_misses_removal.md) for 7.5 s.

**Cost.** A router keeps the time at which it first missed each unlisted name. A name that every router's file lacks for 7.5 s by mistake loses its cache.

**Test.** Every seeded history in `crates/core/src/ledger/tests/faults.rs` now ends by deleting its names, and checks that each cache which any node knows of is erased.
