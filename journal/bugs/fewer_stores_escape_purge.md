# `up` with fewer stores leaves a folder that a confirmed purge misses (open)

**Found by** an independent test of the operator's tools (by a model). 9bb35fe has it too.

**How it shows.** After `up --stores 2`, the same folder is run with `--stores 1`. `purge` exits 0, and about half of the tenant's prompts are still in `stores/store-1`. They are out of reach, and that store erases them if it is started again.

**Cause.** `up` looks for data under another prefix of names, and not under a number that it does not start.

**Not tried.** `up` could refuse such a folder, as it does [for another prefix](renamed_up_undoes_purge.md), but that would stop a command that works today. `purge --dir` could instead name the folder and fail.

**Test.** `test_a_purge_is_not_confirmed_beside_a_store_that_up_has_left_out`, which is expected to fail.
