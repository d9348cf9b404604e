# A dead engine's bridge held its name for good

**Found by** an independent test of the fixes to names (by a model).

**How it showed.** A model's successor listed its name, which got 503 for as long as the old bridge ran.

**Cause.** Whatever a linked bridge offered counted as present, even after the ledger had withdrawn it.

**Fix.** Once a name is listed, a closed worker's offer counts only through the ledger's sightings. So its window expires too.

**Test.** `test_a_name_passes_on_though_its_dead_engines_bridge_runs`.

**Cost.** None.
