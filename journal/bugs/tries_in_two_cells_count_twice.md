# A request counts in two cells (open)

**Found by** an independent test (by a model). The cause is from a reading of the code, and no fix was built.

**How it shows.** A request that goes to a cell just as that is cut off counts twice against `requests_per_minute`.

**Cause.** A next try [carries its admission](retried_visit_counts_twice.md) only if the home's word of it has come back (`Journey::ask`). Here none does, so the next cell counts the request. The first home counts it too, when the cut ends and the request arrives.

| Option | Why not now |
|---|---|
| Take every try in doubt for admitted | A request that no home saw would pass the limit uncounted |
| A home gives the count back if its client has gone | It cannot tell that from a client that hung up, which must count |
| The first router tells the home that another cell has counted it | Right, but it needs a new message |

**Test.** `test_a_request_that_was_sent_to_a_home_which_is_cut_off_counts_once`.
