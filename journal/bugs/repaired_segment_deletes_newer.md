# An older duplicate deleted a newer run and all that hung from it

**Found by** an independent test of the store (by a model), and an independent test for lost data (by a model).

**How it showed.** A segment with a system prompt could not be opened, so the prompt was written again. Repairing the file took the store from 14,416 blocks to 64. A kill within a second of an eviction did the same, as did a power cut after a clean stop.

**Cause.** A restart kept the older of two runs with one first key, and dropped the other's children as orphans. Notes of evictions waited for a second and were never synced, so old runs often came back.

**Fix.** Both runs stay, each with its children, and a lookup follows the one that goes furthest. The unused one is evicted like any other run. Routers hear of a chunk when its first copy arrives and when its last goes. Notes are now written before the batch for which they made room, and synced at a stop.

**Test.** `a_run_that_comes_back_costs_none_that_took_its_place` in `crates/server/src/store/tests/losses.rs`, and the seeded model beside it.

**Cost.** Duplicates take room until they are evicted. Notes cost a small write for each batch and each segment that lost a run. 9bb35fe would delete the newer runs, so while there are duplicates the folder has a file `blocks-v4`, which that release refuses.

**Other ways.** We designed, and did not build, hanging the duplicate's children on the run that stays. Two runs can part anywhere, so one would have to be cut, which changes its checksum and needs a write that a full disk refuses. Keeping both changes nothing on disk.
