# A router with a large tenants file stalled just after it was ready

**Found by** a test that failed once on a busy machine.

**How it showed.** With 300,000 tenants, a request waited 0.56 s although the test had slept for 5 s after the start. Without that sleep, one waited for up to 4 s in every run.

**Cause.** The loop that follows the file began with no contents, so it parsed and reviewed the whole file again while requests waited for it.

**Fix.** It begins with what the router read at its start. No request then took 40 ms, in six runs.

A real edit [held requests too](large_edit_stalls_requests.md).

**Cost.** One more copy of the file's bytes, while the router starts. No request's path is touched.

**Test.** `test_one_tenants_first_request_holds_up_no_other_beside_a_large_file` in `tests/clusters/test_large_ledger.py`, which now also runs without the sleep.
