# `load` flooded whichever cluster had a dead folder's ports

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** After an `up` was killed and another took its ports, `load --cluster` with the first folder replaced the second cluster's caches.

**Cause.** `load` reads `cluster.json` by itself, so it missed the check of `up.lock` that the other commands had been given.

**Fix.** The command checks each folder's lock with the same function. A `cluster.json` that is named as a file is taken as it is, since it may be a copy from another host.

**Test.** `test_the_folder_of_an_up_that_was_killed_leads_to_no_other_cluster` in `tests/routing/test_load.py`.

**Cost.** A copy of a folder must now be named by its file.
