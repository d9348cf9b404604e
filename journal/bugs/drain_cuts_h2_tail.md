# A draining router cut off the end of an HTTP/2 answer

**Found by** an independent test of recorded traffic under faults (by a model).

**How it showed.** A distant client lost the end of an answer that the log called answered.

**Cause.** The router exited once the bytes were with the kernel. The client's next window update met a closed socket, and the reset dropped the rest.

**Fix.** The drain waits for an HTTP/2 client that had an answer in the last 30 s to close its end, for up to 30 s.

**Test.** `a_draining_router_stays_until_an_http2_client_has_taken_its_answer`.

**Cost.** Such a client that does not watch its idle connection holds the drain for those 30 s.
