# `up` with fewer stores left a folder that a confirmed purge missed

**Found by** an independent test of the operator's tools (by a model). 9bb35fe has it too.

**How it showed.** After `up --stores 2`, the same folder was run with `--stores 1`. `purge` exited 0, and about half of the tenant's prompts were still in `stores/store-1`.

**Cause.** `up` looked for data under another prefix of names, and not under a number that it did not start.

**Fix.** `up` starts every store that has data in its folder, and warns if those are more than was asked. Their blocks stay within reach too.

**A bug that it caused.** At first all stores shared the size that was given, so the one in use shrank and evicted three quarters of its blocks. An independent test (by a model) found that. Those that were asked for now share it, and the others get their part of it on top.

**Test.** `test_a_purge_reaches_the_store_that_a_smaller_up_would_leave_out` in `tests/clusters/test_folders.py`.

**Cost.** To have fewer stores, and no more disk in use than was given, an operator must delete the last folders.

**Other ways.** Refusing to start would stop a command that worked. Having `purge --dir` fail would leave `--admin` and `POST /purge` untrue.
