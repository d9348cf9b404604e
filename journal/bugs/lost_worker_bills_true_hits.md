# A lost worker turned true hits into computed tokens

**Found by** an independent test (by a model).

**How it showed.** A stand-in died before it read a job whose prompt was in the store. The next computed 1 token of 1,601, and 577 were billed.

**Cause.** After a loss, only hits that the index had known of were believed. It never knows a last, partial chunk.

**Fix.** The lost worker's last report is doubted only if the hits fill a chunk that the index did not know.

**Test.** `test_a_stored_prompt_is_a_hit_although_its_first_worker_was_lost`.

**Cost.** The router cannot tell who saved a partial chunk, so a bill can still be off by less than one chunk. An earlier request's is billed if the lost worker went on to fill it. One that the lost worker saved before any report counts as a hit.
