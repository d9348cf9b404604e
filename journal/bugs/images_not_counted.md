# The router gave tokens and counts that only the engine knows

**Found by** an earlier check (by a model), and for `/tokenize` an independent test of clients and connectors (by a model).

**How it showed.** `count_tokens` gave 155 for ten screenshots of 12,000 tokens. With no `--tokenizer`, `/tokenize` gave an engine's clients the embedded vocabulary's ids.

**Cause.** What serves as a key for routing was passed off as the prompt.

**Fix.** Both get 400. Text is still counted without the model's folder, as an estimate.

**Test.** `test_no_tokens_are_given_or_counted_that_only_the_engine_knows`. The walk over the SDKs' fields now expects that refusal for images.

**Cost.** A client has to send a request of one token to learn such a count.
