# A router that had moved lost the list of members

**Found by** an independent test (by a model).

**How it showed.** A router came back with an empty folder at another address. A late store was let in without its list, and `purge` exited with 0 while another store was down with the blocks.

**Cause.** As in [the store that was turned away](moved_router_turns_own_store_away.md).

**Fix.** The router takes the members of a proved ledger of the same secret that has its name, even if it turns that store away.

**Test.** `test_a_late_store_brings_the_members_to_a_router_that_has_moved` in `tests/storage/test_store_ledgers.py`.

**Cost.** A disk from another cluster with the same secret and router name brings its members too. Commands wait for them until they are forgotten.
