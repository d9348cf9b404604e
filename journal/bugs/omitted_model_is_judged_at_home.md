# An omitted model was judged again at the home

**Found by** an independent test (by a model).

**How it showed.** Without `model`, 9 of 16 requests got 403, and a stream could not move to a cell with two models.

**Cause.** The home ignored the name that the first router had chosen.

**Fix.** It uses that name where the body has none.

**Test.** `test_a_stream_without_a_model_goes_on_in_a_cell_that_has_two`.

**Cost.** None.
