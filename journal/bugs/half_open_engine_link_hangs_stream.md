# A connection that only the engine has lost hangs its answer

**Found by** an independent test (by a model).

**How it showed.** A firewall answered an engine's packets with resets for 0.3 s. The engine cancelled its answers, and their clients got no token and no error for 500 s, beside idle engines.

**Cause.** The bridge only reads on such a connection, so nothing drew a reset for its end. Health checks use other connections, and an answer is kept while its engine shows life.

**Fix.** The kernel probes a connection to an engine after each 2 s of silence, and the answer moves when a probe draws the reset. Connections for events had the same gap, and are dialled in the same way. Links between nodes already had probes, Kubernetes' API and traces have timeouts, and the watch on an engine's process renews its connections every few seconds.

**Cost.** Two small packets every 2 s on a silent connection.

**Test.** `test_an_answer_moves_if_its_engine_has_lost_the_connection_unseen`.
