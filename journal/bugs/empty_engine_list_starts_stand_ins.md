# With no engine in its file, `up` served their model from stand-ins

**Found by** an independent test of stores and disks (by a model).

**How it showed.** The only engine in the file of `up --config` was commented out. `check` found no mistake. After a restart, four stand-ins answered under the real model's name. With the line put back, the engine was turned away.

**Cause.** An empty list makes no flag, so `--workers` had its default of 4. An `up` with workers redefines its model's name at each start.

**Fix.** Unless `--workers` is given, `up` and `check up` refuse `engines = []`. They also refuse a `--model` that the folder's ledger defines as an engine, which covers a key that was deleted or a flag that was left out.

**Cost.** Replacing engines by stand-ins under one name needs `--workers`. Going back then still needs `quillpath redefine`, or another `--dir`.

**Test.** `tests/clusters/test_no_engines.py`.
