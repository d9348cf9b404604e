# A revoked key worked while the file kept changing, and after a pause

**Found by** independent tests of tenants and of recorded histories (by models).

**How it showed.** With five edits a second, a revoked key was served for 20 s. A router that woke from a pause served a key that had been
revoked 3 s before.

**Cause.** A file came into force only when two readings in a row agreed, and nothing asked how old the last reading was.

**Fix.** A changed file is read once more after 20 ms, to step over a quick rewrite, and is then applied whatever it holds. No key is checked
against a reading that began over 0.5 s ago: the request waits for the next. If the disk hangs, requests wait one second, once, and
the earlier tenants stay, as for a bad file.

At first a blank file got no more patience than any other. A mistake that was saved in place on a busy disk then revoked every key, since the blank
reading was the last good one. A blank file is now looked at for up to 180 ms.

**Cost.** Two looks at the clock for each request.

**Tests.** `test_a_key_is_revoked_while_the_file_keeps_changing` and `test_a_router_that_wakes_reads_its_file_before_it_checks_a_key` in
`tests/tenants/test_tenants.py`.
