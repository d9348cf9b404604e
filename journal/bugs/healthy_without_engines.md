# `/health` gave 200 with every engine dead

**Found by** an earlier check against field reports (by a model).

**How it showed.** Every request got 503, and a load balancer went on choosing the cluster.

**Cause.** A linked bridge counted as a worker, whatever it said of its engine.

**Fix.** Only a worker that takes requests and has a lease counts.

**Test.** `test_a_router_whose_engines_are_all_dead_is_not_healthy`.

**Cost.** None.
