# A served name stuck to a model that had gone

**Found by** an independent test of clients' records (by a model).

**How it showed.** Two models' engines both listed `coder`, as when one replaces the other. Routers disagreed on what it meant, and
once the old bridge had stopped it got 503 for good.

**Cause.** A name went to the first model, in that router's order of linking, whose catalog had it. A model's last catalog was kept.

**Fix.** [The ledger](restart_answers_with_other_model.md) gives each listing a place, and the name belongs to the lowest. While
another model's engine offers the name, its owner is waited for 10 s after a clean stop, and a minute after a loss. The name then
passes for good. Passing it at once would give other weights to every request during a bridge's restart.

**Tests.** `test_a_name_that_two_models_list_passes_to_the_one_that_stays`, `a_name_that_two_models_list_stays_with_the_first`
and `a_name_passes_for_good_to_the_model_that_replaces_its_own`.

**Cost.** The name gets 503 for those 10 s. Unrelated adapters of two models must not share a name.
