# Pages of one token swelled a bridge

**Found by** an independent test of field reports (by a model).

**How it showed.** With SGLang's default page size and a cache of 3.2 million tokens, a bridge took 1,160 MiB and stalled while its table doubled.

**Cause.** The mirror kept a key and three vectors for each of the engine's blocks, inline in its table.

**Fix.** The blocks that end between two of ours share one key and one list of tokens, and the table holds pointers. The same run takes 386 MiB, and its longest stall is 0.08 s.

**Test.** `test_pages_of_one_token_cost_a_bridge_little_memory`.

**Cost.** One more allocation for each block of 16 tokens or more. An engine that sends each page in an event of its own shares nothing, and gains less.
