# A retired model's alias failed in cells

**Found by** an independent test (by a model).

**How it showed.** With `--model-alias old=new`, requests for `old` got 503 for good, once another cell had defined it.

**Cause.** The fix for [alias_takes_other_cells_model](alias_takes_other_cells_model.md) counted every model that another cell defines as served.

**Fix.** Cells say which of their names are withdrawn.

**Test.** `test_an_alias_takes_a_model_that_every_cell_has_replaced`.

**Cost.** 0.2.0 does not say so, and such a name gets a 503 until its cells are upgraded.
# An alias for a retired model failed in cells

**Found by** an independent test (by a model) of [an earlier fix](alias_takes_other_cells_model.md), before any release had it.

**How it showed.** With `--model-alias old=new`, every request for `old` got 503 if another cell had once served that model.

**Cause.** No alias could take a name that another cell had defined, and a definition outlasts its engines.

**Fix.** Cells tell each other which names are withdrawn. An alias that spells such a name out may take it, as in one cell. It costs nothing.

**Test.** `test_an_alias_takes_a_model_that_every_cell_has_replaced`.
