# Requests got 503 during a retrial

**Found by** an independent test of the fixes to the salt trial (by a model).

**How it showed.** After a freeze of 2.2 s, a slow engine's requests were refused until its trial had ended. A server that closes silent connections after 2 s was tried
without end, and lost half of its requests.

**Cause.** A pending trial showed as `down`, and routers wait only 1 s for a model with no engine. The watch on the engine's process needed silent connections to last 3
s.

**Fix.** During a retrial after a silence or a closed connection, the bridge takes jobs and holds them. It reports a stall, so routers prefer other engines. A job that
the new result bars is handed back. The watch halves its connections' lives whenever one is closed before any has lasted, down to 0.2 s.

**Tests.** `test_requests_wait_for_the_retrial_of_a_slow_engine` and `test_a_server_that_soon_closes_silent_connections_is_not_tried_without_end`.

**Cost.** Such a server gets a retrial for each halving, and more connections.

**Rejected.** Ignoring a closed connection while the newer one stays open. The newer may lie in the backlog of a held port, and outlive the process.
