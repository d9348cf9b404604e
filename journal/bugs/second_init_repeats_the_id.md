# A second `init` in one shell gave two cells one id

**Found by** an independent test (by a model).

**How it showed.** The manual's `export QUILLPATH_CLUSTER_ID=$(quillpath init ...)` was run for each cell. The cells linked. Forgetting one's store struck off the other's, and a purge then succeeded with all 512 blocks on that disk.

**Cause.** Every flag can be a variable, so `init` took the first id as `--cluster-id`. Routers checked a cell's name only if the ids differed.

**Fix.** `init --data` and `migrate` refuse an id from the variable. Ignoring it would have silently given a new id to a script that relied on it. The chart passes the flag.

Two routers link as cells only if their ids and their cells' names are both equal, or both different. Otherwise `status` is degraded, and commands fail until 10 s after the last such dial.

**Cost.** Scripts that gave `migrate` its id by the variable must pass the flag. Commands also fail while a cell is being renamed router by router.

**Test.** `test_no_folder_gets_its_id_from_a_variable` and `test_two_cells_with_one_id_or_one_name_do_not_link_and_confirm_nothing` in tests/clusters/test_second_lives.py.
