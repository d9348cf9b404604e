# A bridge that ran out of open files took its engines for dead

**Found by** an independent test (by a model).

**How it showed.** With a limit of 1,024, most of 1,500 requests got 503 beside eight healthy engines.

**Cause.** Answers took the connection that health checks used. The next check could open none, and counted as the engine's failure.

**Fix.** Pages and probes keep connections of their own, and wait for one while the process can open no file. A request that gets no connection goes back to its router, as before.

**Test.** The two tests of a bridge that can open no file, in `tests/bridges/test_bridge_troubles.py`.

**Cost.** Up to two more connections for each engine. If an engine closes those while no file can be opened, it seems frozen until one can.
