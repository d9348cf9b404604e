# A test's client hid a refusal that came in time

**Found by** a run of the tests on a busy machine.

**How it showed.** In `test_an_old_http2_connection_tells_requests_from_during_a_pause_and_after_it`, the request that was sent during the pause had its 429 after 10.9 s.

**Cause.** The test's, and not the router's. Two threads shared one `httpx` connection, on which whichever thread holds a lock reads for both. We ran it 48 times on a busy machine, with a record of each read. Two runs failed with 10.9 s. In both, the first request's refusal had been read from the socket after 8.8 s, as in all the others, but by the second thread. That one took the lock again before the first thread woke, and kept it until its own refusal came.

The lock changes hands only if some other frame comes first. Here it was the router's grant of a window for the second body, which it sends if that has not all come when it is first asked for.

**Fix.** The test sends both requests with a small client that reads on one thread, and dates each response as it is read. Its pause, prompts and limits are the same.

**Cost.** None.
