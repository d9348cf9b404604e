# Purges fail after a store's folder is moved and later emptied

**Found by** an independent test (by a model).

**How it showed.** The cluster was healthy, but a purge exited with 1 for a path that was gone, until `node forget`. No purge is wrongly confirmed.

**Cause.** Routers know a folder by the place where it was first opened. Emptying it loses that record, so it is named after its new place.

**Open.** No fix has been tried. The store could say both places, and routers could strike the old name for the new one, provided that no other folder has taken the old place since.

**Test.** `test_a_store_confirms_for_a_folder_that_was_moved_and_later_emptied` is expected to fail.
