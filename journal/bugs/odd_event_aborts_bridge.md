# An event whose choice was a list aborted its bridge

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** A streamed chat had a stop string, and its engine sent `{"choices":[[0,"stop"]]}`. No real engine is known to.

**Cause.** Serde takes a list for a struct, and the bridge then indexed the same JSON mutably by a name, which panics.

**Fix.** It uses pointers, which give nothing for another shape.

**Test.** `test_a_choice_that_is_a_list_harms_no_other_request`.
