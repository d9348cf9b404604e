# A lost store cost hits although its copies were there

**Found by** an independent test (by a model).

**How it showed.** Four full stores ran on two hosts, with two copies. After one was killed, up to a fifth of its short prompts were computed again.

**Cause.** A copy lies on another host, but workers ask the next store by rank, which may be the lost one's neighbour. That asked the others only for whole chunks.

**Fix.** A store that keeps copies also asks the others for a partial chunk of which it has nothing.

**Test.** `test_a_partial_chunk_is_read_from_a_copy_that_is_not_at_its_home` in `tests/storage/test_store_copies.py`.

**Cost.** With copies, each such miss costs a small message to every other store, and is answered up to a second later if one of them is silent.

**Other ways.** Asking only the chunk's keepers needs the hash that places it, which a read does not carry.
