# A store that stopped gave up on one that was briefly out of reach

**Found by** an independent test (by a model).

**How it showed.** The only other store had room, but its connections were reset for 5 s. The first copied nothing, and exited with 0.

**Cause.** A refused connection was taken to mean that the other store had stopped.

**Fix.** It is asked again for as long as a linked router lists it, within the usual limits. With no router the list is old, and waiting would hold up the stop of a whole cluster.

**Test.** `test_a_store_that_leaves_waits_for_a_listed_one_that_refuses_connections`.

**Cost.** Beside a store with a wrong `--advertise`, a stop can take 20 s and exit with 1. A plain stop does not wait for a store that is down. [`node retire`](handover_stops_early.md) fails then.
