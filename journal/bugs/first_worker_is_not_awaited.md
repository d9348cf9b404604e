# A request got 503 just before its model's first worker linked

**Found by** leads from earlier tests (by models), and then repeated.

**How it showed.** For up to half a second after `redefine`, every request got 503. A restarted router whose workers were 0.3 s away was ready after 1 s, and refused their model at once.

**Cause.** A request waits a second for a worker only within its model's pool, and there is no pool until a worker has joined. A router took a second with no node for proof that none was coming.

**Fix.** A request with no pool waits that second too, or 3 s while the router awaits that model's workers. A router whose ledger has workers that nobody saw go is not ready without any, for up to 7 s.

**Rejected.** Waiting for every model's workers would have one lost model keep a restarted router from serving the others.

**Tests.** `test_no_request_is_refused_while_a_new_definitions_workers_dial_again` and `test_a_restarted_router_that_is_ready_serves_a_distant_workers_model`.

**Cost.** A router whose workers all died while it was down is ready after 7 s in place of 1 s, and the 503 for a model with no worker comes 1 to 3 s later.
A worker that needs over 3 s more than the first to link still costs its model's requests a 503.
