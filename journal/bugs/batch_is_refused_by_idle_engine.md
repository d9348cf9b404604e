# An idle engine's only batch got 429

**Found by** an independent test (by a model).

**How it showed.** A ranking with a long query was refused after 10 s, and a batch of embeddings after 99 s, nearly computed.

**Cause.** A batch took one seat, so its own inputs looked like a queue before it. An input also ends in the step that computes it, so the engine seemed to run nothing. A query was estimated once, though it is read with each document.

**Fix.** Each input takes a seat. An engine that only scores is at work on the oldest request, unless its queue is longer than the bridge's own inputs explain. The query counts for each document.

**Test.** `test_an_idle_engine_ranks_many_documents_for_a_long_query` and `test_a_batch_that_far_outlasts_its_prediction_is_kept_and_one_behind_it_is_not`.

**Cost.** Where seats are known, as on llama.cpp, a batch that fills them keeps the next request in the bridge until it ends. Every ranking is read on another thread.
