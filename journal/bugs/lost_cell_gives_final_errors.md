# A lost cell led to final errors

**Found by** an independent test (by a model).

**How it showed.** With the only suitable cell out of reach, clients got 400 for a version or a window, and 403 for a tenant.

**Cause.** A lost cell's engines were forgotten at once.

**Fix.** They count as engines that are down, until the cell returns or is forgotten.

**Test.** `test_a_request_that_only_a_lost_cell_suits_is_worth_a_retry`.

**Cost.** The 503 takes about a second, as in one cell.
