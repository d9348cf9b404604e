# One tenant's first request held up every other beside a large file

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** With 300,000 tenants in the file, cached requests waited for the router to review the file.

**Cause.** Any news of the ledger made the router review every name, and copy the whole roster to save it, on the task that also reads the file. A reading that comes late looks like a pause, which holds every request.

**Fix.** 6589fc3 hid the symptom from the test, and still walked every name. Now a review looks only at names whose entries in the ledger have changed, and the roster is kept in shared shards, so a copy costs nothing.

**Test.** `test_one_tenants_first_request_holds_up_no_other_beside_a_large_file` in `tests/clusters/test_large_ledger.py`. It fails only before 6589fc3. The seeded tests of the ledger run the new review.
