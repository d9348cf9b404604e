# A port that was out of range was taken for port 80

**Found by** an independent test of the operator's tools (by a model), as a lead.

**How it showed.** `status --admin 127.0.0.1:99999` sent its request to port 80, where an admin token would have gone too. `load --url` and `bridge --engine` read their addresses in the same way.

**Cause.** The HTTP library's URI accepts any text as a port, and reports none if it is no 16-bit number.

**Fix.** All three check the port with one function, and refuse.

**Cost.** An address that ends in a bare colon is refused too. No request's path is touched.

**Test.** `test_a_port_that_is_out_of_range_is_refused_and_not_taken_for_80` in `tests/operations/test_slips.py`.

**Beside it.** `purge` at a router of an earlier release said "not a router's answer", although that router had purged. It still exits with 1, since that answer lacks what a confirmation needs, and now says why.
