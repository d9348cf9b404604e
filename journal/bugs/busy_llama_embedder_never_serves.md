# A llama.cpp that was embedding as its bridge started never served

**Found by** an independent test (by a model).

**How it showed.** Every request got 503, even once the engine was idle.

**Cause.** A completion that was unanswered after 1 s counted as a success. llama.cpp refuses one only once it has a slot.

**Fix.** On llama.cpp a silence proves nothing. The bridge waits for the answer, unless the engine says that it has no embeddings, which needs no slot. These requests may wait for a minute, so that they reach the front of a queue.

**Test.** `test_an_embedder_that_is_busy_as_its_bridge_starts_serves_once_it_is_idle`.

**Cost.** A full llama.cpp that both generates and embeds joins once a slot is free. One that was used before it had a bridge still needs a known history.
