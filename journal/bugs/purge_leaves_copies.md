# A purge leaves blocks that were converted from 674b11b

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** The purged tenant's blocks were out of reach, and stayed on disk.

**Cause.** That release stored no owner.

**Fix.** Stores erase such blocks once [every tenant that inherited a cache has been purged](removed_stranger_erases_converted_blocks.md), as in a cluster with one tenant.

**What cannot be fixed.** While another heir lives, nothing says whose a block is. Its head has a keyed hash of the tenant, the salt and the tokens, and no node has the tokens. So a store can only
erase every tenant's blocks, which `--purge-unowned` does and the contract forbids as a default, or none.

**Test.** `test_blocks_that_name_no_owner_are_erased_once_every_tenant_has_been_purged` in `tests/versions/test_upgrade.py`. The next test there shows what is left, and is expected to fail.

**Cost.** A look at every name in the ledger when a tenant is purged or removed.

## The command no longer reports success

**Found by** review.

**How it showed.** `purge` exited with 0 while the tenant's converted blocks were on disk.

**Cause.** The stores' word that they held such blocks was only printed.

**Fix.** `purge`, `tenant remove` and `tenant prune` exit with 1 and name those stores, until the blocks are evicted or `--purge-unowned` has erased them.

**Test.** `test_a_purge_puts_blocks_that_name_no_owner_out_of_reach_and_says_where_they_are` in `tests/versions/test_upgrade.py`.

**Cost.** Until then no purge is confirmed, whichever tenant it names.
