# A share that is unset stays while its version has no bridge

**Found by** an independent test (by a model).

**How it showed.** With v2's bridges away, `quillpath share v2=unset` printed the old share.

**Cause.** A [share](../canaries.md) overwrites the percentage in the version's listing. Only a bridge knows its own `--session-percent`, so nothing restores that until one is back.

**Fix.** A router that sees a share unset lists that version's absent bridges at 0%, which is what they take. One that returns brings its own percentage.
Keeping both figures in the listing was rejected: routers of 0.2.0 would drop the second, and the two releases would keep rewriting it.

**Test.** `test_a_share_that_is_unset_ends_even_while_its_version_has_no_bridge`.

**Cost.** None.
