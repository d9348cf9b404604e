# `up` with fewer stores left a folder that a confirmed purge missed

**Found by** an independent test of the operator's tools (by a model). 9bb35fe has it too.

**How it showed.** After `up --stores 2`, the same folder was run with `--stores 1`. `purge` exited 0, and about half of the tenant's prompts were still in `stores/store-1`.

**Cause.** `up` looked for data under another prefix of names, and not under a number that it did not start.

**Fix.** `up` starts every store that has data in its folder, and warns if those are more than was asked. They share the size that was given. The blocks stay within reach too.

**Test.** `test_a_purge_reaches_the_store_that_a_smaller_up_would_leave_out` in `tests/test_folders.py`.

**Cost.** To have fewer stores, an operator must delete the last folders.

**Other ways.** Refusing to start would stop a command that worked. Having `purge --dir` fail would leave `--admin` and `POST /purge` untrue.
