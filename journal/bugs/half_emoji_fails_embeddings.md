# Half an emoji failed a batch of embeddings

**Found by** an independent test (by a model).

**How it showed.** vLLM answered 400 and llama.cpp 500. A byte-order mark got the router's 400.

**Cause.** Bodies were mended only as they were parsed, and these are passed on unparsed.

**Fix.** They get the same two repairs.

**Test.** `test_half_an_emoji_and_a_byte_order_mark_are_mended`, for every endpoint.

**Cost.** One scan of the body.
