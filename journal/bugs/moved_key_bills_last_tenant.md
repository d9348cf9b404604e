# A request whose key moved during its upload was billed to the last tenant

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** It was answered as the key's new tenant, and charged to that one's limits, but its line in the log named the old one.

**Cause.** The line took its tenant from the request's head, and the key is looked up again after the body.

**Fix.** The line and the metrics take the tenant as whom the request is sent to a worker.

**Test.** `test_a_request_whose_key_moves_during_its_upload_is_billed_to_whom_it_is_served`.

**Cost.** None.
