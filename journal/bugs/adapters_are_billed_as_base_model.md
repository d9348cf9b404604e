# Adapters were billed as their base model

**Found by** an independent test (by a model).

**How it showed.** A tenant that could use only an adapter had all its answers logged under the base model.

**Cause.** The log took the model's name, and not the one that was served.

**Fix.** It has the adapter's name. An alias is still logged under its model.

**Test.** `test_an_adapter_is_counted_apart_from_its_model`.

**Cost.** Sums by model now have a row for each adapter.
