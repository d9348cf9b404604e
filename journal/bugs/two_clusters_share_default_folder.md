# Two clusters' bridges shared a default folder

**Found by** an independent test (by a model).

**How it showed.** Two clusters on one host each had a bridge `gpu-0` without `--data`. The second cluster's only tenant got 403.

**Cause.** The folder depended on the name alone, so the second bridge read the first's claim.

**Fix.** A bridge locks its default folder, and leaves links to it for its routers and its secret. One that finds the lock taken, and has neither link, gets a folder of its own.

**Rejected.** Exiting at a taken lock would stop bridges that need no folder, and replacements that start during a drain. A folder for each secret would lose records when that changes.

**Test.** `test_namesake_bridges_of_two_clusters_keep_their_own_tenants`, and `namesakes_keep_their_own_folders_through_changes_of_place_and_secret`.

**Cost.** A namesake with the same secret, or one that first starts while the other is stopped, looks just like a bridge that has moved, and still needs `--data`. So does the second bridge if its routers and secret change at once.

**Later replaced** by [one rule for routers and bridges](namesakes_share_default_folder.md), with its own tests and costs.
