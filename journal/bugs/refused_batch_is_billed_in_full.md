# A batch that was refused as it waited was charged in full

**Found by** an independent test (by a model), on a live vLLM. 0.2.0 has it too.

**How it showed.** Of four batches of embeddings, one was answered and three got a 429. The log charged 106,427 tokens, and the engine had computed 30,849.

**Cause.** All that an engine is sent counts as computed. A bridge that hands a job back withdraws the count, but the router's deadline can come first, and a cancellation kept it.

**Fix.** A bridge also withdraws the count of a cancelled job if its engine only scores, has a queue, and is working through an earlier request.

**Test.** `test_a_batch_that_is_cancelled_as_it_waits_behind_another_costs_nothing`.

**Cost.** Inputs that the engine took out of order go uncharged. An engine without gauges shows no queue, so all that it was sent still counts.
