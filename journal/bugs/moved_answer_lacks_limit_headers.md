# An answer that began again had no headers for its limits

**Found by** an independent test (by a model).

**How it showed.** After a cell was killed, 8 of 16 answers lacked `x-ratelimit-*`.

**Cause.** A request that is already admitted is charged without limits, so that it cannot be refused. The headers were worded from those too.

**Fix.** What remains is restated against the tenant's real limits.

**Test.** `test_a_request_that_begins_again_in_another_cell_is_open_only_once`.

**Cost.** While the lost cell's count still includes the request, the headers can show less than is left.
