# A name that was spelt with an escape hid the model from the choice of a cell

**Found by** an independent test (by a model).

**How it showed.** A body with `"mod\u0065l"` got a 503 for another cell's model, where one cell gives 200.

**Cause.** The first router finds the model without parsing the body, and compared names as they were spelt.

**Fix.** It decodes a name that has a backslash. The bridge's scan of names already gave way to the full parser for those.

**Test.** `a_name_may_be_spelt_with_escapes`.
