# A share that is unset stays while its version has no bridge

**Found by** an independent test (by a model).

**How it showed.** With v2's bridges away, `quillpath share v2=unset` printed the old share.

**Cause.** A [share](../canaries.md) overwrites the percentage in the version's listing. Only a bridge knows its own `--session-percent`, so nothing restores that until one is back.

**Fix.** Open. The ledger would have to keep both. `v2=0` ends the share at once.

**Test.** `test_a_share_that_is_unset_ends_even_while_its_version_has_no_bridge` in `tests/test_open_figures.py` is expected to fail.
