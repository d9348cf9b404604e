# The seeded histories fail beyond their usual seeds (open)

**Found by** running twelve times as many seeds, 39,600 in all.

**How it shows.** Fourteen give "an earlier holder's cache": `Rough` 1543, 2142, 2471, 4173, 4427, 5140, 6026, 7792, 9276, 9797, 10601, 10694 and 11565, and `Wild` 15610. `Wild` 5229 gives "a wrong erasure".
Each also fails without [the joining of forks](quick_edits_lose_cache.md) and the other changes made with it. None gives a stranger's cache or undoes a purge, so in each leak the two holders' keys were at some time listed together, or beside one such.

**Cause.** Not traced. Either the ledger is wrong, or the oracle asks for what no node can know. None has been repeated on real processes.

**Test.** `histories_beyond_the_usual_seeds_hold_too` in `crates/core/src/ledger/tests/faults.rs`, which is expected to fail.
