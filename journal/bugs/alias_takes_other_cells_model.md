# An alias answered for another cell's model

**Found by** an independent test (by a model).

**How it showed.** With `--model-alias '*=small'`, 6 of 20 requests for `large` got `small`'s text at a router whose cell lacked `large`.

**Cause.** Aliases were tried on any name that the router's own cell did not have.

**Fix.** No alias takes a name that another cell serves, and no pattern one that it has served. Routers save those names, and pass on those of lost cells. A router that can learn them from nobody lets no pattern match until that cell returns or is forgotten.

**Test.** `test_an_alias_does_not_answer_for_another_cells_model` and `test_a_lost_cells_model_keeps_its_name_at_routers_that_restart`.

**Cost.** A look through the other cells' names, for a name that the own cell lacks.
