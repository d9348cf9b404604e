# Below one token in 9.3 s, no answer of two tokens could be had

**Found by** an independent test of the core (by a model).

**How it showed.** With `--speed 0.01 --decode-tokens-per-s 10`, a stream ended in an error after its first token.

**Cause.** The time to decode a token was set aside only once that token had come.

**Fix.** It is set aside as the worker reports that the job is alive, up to one token's time.

**Tests.** `a_token_may_take_longer_to_decode_than_a_request_may_wait` in `routing/tests/waits.rs`.

**Cost.** None.
