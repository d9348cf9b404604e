# A router's restart let an outvoted worker at the stores

**Found by** an independent test of the fixes to the store (by a model).

**How it showed.** A worker with another block secret linked first to a restarted router, and wrote over good records for 3 s after it had been outvoted.

**Cause.** The router took the stores back by an empty list. A node believes no removal from a router that is under 3 s old.

**Fix.** The router says that the node is outvoted, and the node then forgets the stores that it had kept.

**Test.** `a_worker_that_a_new_router_outvotes_forgets_the_stores_at_once` in `crates/core/src/stream/tests.rs`.

**Cost.** A sound worker that is briefly in a tie after the restart is briefly without stores.
