# Purges fail after a store's folder is moved and later emptied

**Found by** an independent test (by a model).

**How it showed.** The cluster was healthy, but a purge exited with 1 for a path that was gone, until `node forget`. No purge is wrongly confirmed.

**Cause.** Routers know a folder by the place where it was first opened. Emptying it loses that record, so it is named after its new place.

**Fix.** A store says where its folder is now too, and the ledger keeps that. Routers strike off a folder when another takes its place. That is safe because a folder that was [only renamed](namesake_confirms_for_lost_store.md) leaves a different place behind.

**Test.** `test_a_store_confirms_for_a_folder_that_was_moved_and_later_emptied`.

**Cost.** One more text in a store's hello and in the ledger. A router that hears of the old folder only after the store has linked strikes it at the next link.
