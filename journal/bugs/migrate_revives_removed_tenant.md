# A migration brought a removed tenant back

**Found by** an independent test (by a model).

**How it showed.** After a cold upgrade and a confirmed `tenant remove`, the file that the old routers last used was migrated. The removed key got 200.

**Cause.** A removal bars keys only under ids that follow from keys, since a written id is the operator's word. The migration wrote one unasked.

**Fix.** `id_from` now says that a migration wrote the id, and routers bar removed keys under it. If a given folder has heard of the removal, the migration also leaves the entry alone and names it.

**Test.** `test_a_migration_does_not_bring_back_a_tenant_that_was_removed_before_it` in `tests/versions/test_upgrade.py`.

**Cost.** One more line in each migrated entry.
