# A retry was refused for its own first try

**Found by** an independent test (by a model).

**How it showed.** With `open_requests = 4`, four requests whose cell died all got 429 in the next.

**Cause.** A second try was admitted as a new request.

**Fix.** The home tells the first router when a request has passed its limits, and a second try carries that.

**Test.** `test_a_request_that_begins_again_in_another_cell_is_open_only_once`.

**Cost.** One small message for each forwarded request of a tenant with limits.
