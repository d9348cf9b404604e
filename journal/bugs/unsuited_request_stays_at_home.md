# A request stayed with a kind of engine that lacked its field

**Found by** an independent test (by a model).

**How it showed.** With SGLang in one cell and vLLM in another, 28 of 80 requests that only vLLM supports got 400.

**Cause.** A home judged a request by its own kinds of engine.

**Fix.** It judges by all cells' kinds. Refusals of a task, or of several answers, lead to the next cell too.

**Test.** `test_a_request_finds_the_cell_whose_kind_of_engine_has_its_field`.

**Cost.** A converted request is written for every kind in the fleet.
