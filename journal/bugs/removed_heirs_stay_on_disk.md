# Converted blocks stayed on disk when all their heirs had been removed (open)

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** After an upgrade from 674b11b, both tenants were taken out of the tenants file. Their blocks stayed until some name was purged.

**Cause.** [Erasing the blocks that name no tenant](purge_leaves_copies.md) needed a purge in the ledger, as well as that no heir was left.

**Tried and undone** (db27df5). The removal of an heir counted as well. That [erased the blocks of clients who were never listed](removed_stranger_erases_converted_blocks.md), which is worse. Having no heir is not enough by itself, since a first tenants file may simply be the wrong one.

**Test.** `test_blocks_that_name_no_owner_are_erased_once_every_tenant_has_been_removed`, which is expected to fail.
