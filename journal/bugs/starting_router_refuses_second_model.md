# A starting router refused every model but the first to link

**Found by** an independent test of clients' records (by a model).

**How it showed.** A request for a model whose worker was a moment late got 503 at once, and was not held.

**Cause.** The hold ended when any model was known.

**Fix.** A request waits once, until the router is ready, and [its name is resolved after that](restart_answers_with_other_model.md).

**Test.** `a_starting_router_holds_a_request_for_a_model_that_links_late`.

**Cost.** None of its own.
