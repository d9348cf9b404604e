# A purge leaves blocks that were converted from 674b11b

**Open**, and we know of no fix. One test asserts what does hold, and another is expected to fail under this name.

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** The purged tenant's blocks were out of reach, and stayed on disk.

**Cause.** That release stored no owner.

**Fix.** Stores erase such blocks once [every tenant that inherited a cache has been purged](removed_stranger_erases_converted_blocks.md), as in a cluster with one tenant.

**What cannot be fixed.** While another heir lives, nothing says whose a block is. Its head has a keyed hash of the tenant, the salt and the tokens, and no node has the tokens. So a store can only
erase every tenant's blocks, which `--purge-unowned` does and the contract forbids as a default, or none.

**Test.** `test_blocks_that_name_no_owner_are_erased_once_every_tenant_has_been_purged` in `tests/test_upgrade.py`. The next test there shows what is left, and is expected to fail.

**Cost.** A look at every name in the ledger when a tenant is purged or removed.
