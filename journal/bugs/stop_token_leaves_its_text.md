# A client's stop token left text in a streamed chat

**Found by** an independent test (by a model) of 0.3.0, on live vLLM 0.32.

**How it showed.** With the stop token " the" and the stop string "the", the engine gave "In" and that token as its reason. The router gave "In " and the string. With SentencePiece a space stayed beside any stop string. Under `ignore_eos`, a stop string that met the end token lost its reason.

**Cause.** The bridge [has vLLM leave in whatever ends an answer](../stop-strings.md). It knew that only of the model's end token, and spelt a token alone, which drops SentencePiece's space.

**Fix.** The request's stop tokens are treated as the end token is, and that is no ending under `ignore_eos`. A stop token is spelt after itself. The fix was not run on a live engine.

**Cost.** One more call to `/detokenize`, beside the first, when a stop token ends an answer.

**Test.** `test_a_clients_stop_token_leaves_no_text_and_is_the_reason`.
