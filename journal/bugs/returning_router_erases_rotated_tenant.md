# A router that came back erased a live tenant's cache, or revived an ended one

**Found by** an independent test of the [holders](name_handed_over_between_reads.md) (by a model).

**How it showed.** A router and a store were down while a key was rotated in two steps. On their return the store erased the tenant's blocks, and
took none of them again. In the other form, a router slept through "A, B, AB". It added B to A's holder, and B then hit A's prompts.

**Cause.** The router compared its old file with the new one at its start, and wrote the result into a ledger that was as stale as itself. The merge
corrected the first case, but too late for the store. And a store was told what is retired only while something was, so it never heard that nothing was any more.

**Fix.** An edit that a router finds after a start or a pause waits for 3 s before it goes into the ledger, which has caught up by then. It is saved meanwhile, and a further
edit applies it at once, so none is lost. Keys follow the file from the first moment. A node is told of every change in what is retired.

**What was weighed and dropped.** Making a hand-over a final removal stops the revival, and turns every missed rotation into a loss. Waiting until the router is ready would
erase nothing in a cluster without workers.

**Cost.** Such a hand-over is erased 3 s later. A router that is cut off from every up-to-date node for longer still takes a missed rotation for a hand-over. The stores on its side then erase, and
take blocks again once the cut heals. An expected failure in `tests/test_tenants.py` shows that.

**Tests.** `crates/core/src/ledger/tests/lags.rs`, and in `tests/test_tenants.py`, `test_a_router_and_a_store_that_slept_through_a_rotation_erase_nothing` and
`test_a_store_takes_a_holders_blocks_again_when_it_turns_out_to_live`.
