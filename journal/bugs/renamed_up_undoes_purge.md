# `up --advertise` left its stores' folders behind, and a purge missed them

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A folder was started again with `--advertise`. Its cache was cold, a purge succeeded, and with the first flags
the purged blocks were served again.

**Cause.** `up` names each node's folder after the node, and `--advertise` changes the names. So routers and stores all began new
folders, and no ledger that knew of the purge ever met the old ones.

**Fix.** `up` refuses a folder that holds data under another prefix, and names those folders. Adopting them by renaming would
gain little, since a store's name decides which blocks belong to it. A smaller `--stores` is still allowed: the router's folder stays
the same, so the store that was left out hears of the purge when it returns.

**Cost.** A folder that an earlier release has used under two prefixes must lose one set before it starts.

**Test.** `test_up_refuses_a_folder_whose_data_it_would_leave_behind` in `tests/clusters/test_folders.py`.
