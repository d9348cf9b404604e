# A tenant's `models` barred a listed model's other name

**Found by** an independent test (by a model).

**How it showed.** With `models = ["coder"]`, the same weights gave 403 under the name `coder-latest`.

**Cause.** Only the name that was asked for was compared with the list.

**Fix.** A served alias is also allowed by its model's name. An adapter is not.

**Test.** `test_a_tenants_models_include_their_other_served_names`.

**Cost.** None.
