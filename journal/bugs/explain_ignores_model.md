# Stores' and workers' `/explain` ignored `model`

**Found by** an independent test of the core (by a model).

**How it showed.** A store denied blocks of a second model, or of a redefined one. A worker claimed its own model's blocks for another.

**Cause.** Keys came from the node's flags, unless the question named an engine's model.

**Fix.** The name is looked up in the node's ledger, as a router does it, so adapters and engines' other names work too.

**Test.** `test_workers_and_stores_explain_the_model_that_is_asked_about`.

**Cost.** None on a request's path.
