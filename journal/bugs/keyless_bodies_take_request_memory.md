# Clients with no valid key could take most of the requests' memory

**Found by** an independent test (by a model) of [the fix for gateways' bodies](batch_backlog_blocks_gateways_bodies.md), which caused it. No release had it.

**How it showed.** A client sent 130 HTTP/2 requests a second whose tokens named an unknown signing key, so each waited up to a second for its 401. Each declared 4 MB and sent 4 KB. With `--request-mib 512`, a tenant's lone request of 6 MB got a 429 in 8 of 8 tries.

**Cause.** A waiting body was given, and charged for, a buffer of its declared length once 2 KB had come. Bodies whose keys were being checked counted as one tenant, which may take 7/8 of the memory.

**Fix.** A waiting body counts for at most twice what has come of it. Those whose keys are being checked share 1/16 of the memory. One that does not fit there holds its connection's window, and is not refused, since it may have a good key. What it has been charged stays charged.

**Cost.** The first half of a waiting body may be copied as its buffer grows. While that sixteenth is full, a request that waits for its key to be checked can hold up other bodies on its connection, as in 0.3.0.

**Tests.** `test_bodies_whose_keys_are_being_checked_get_nobody_refused` and `a_waiting_body_counts_for_what_has_come_and_still_does_after_a_shortfall`.
