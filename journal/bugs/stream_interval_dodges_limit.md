# A cancelled stream was charged for its events, not its tokens

**Found by** an independent test from field reports (by a model).

**How it showed.** With `stream_interval` 2,000, a client that hung up was charged 2 tokens for 2,001.

**Cause.** An engine gives its count only at the end, so events are counted in its place.

**Fix.** In part. The bridge removes the field, so no client can choose this. An engine's own `--stream-interval`, or speculative decoding, still lowers the charge.

**Considered.** Asking for usage in every event (`continuous_usage_stats`) would be exact. But with a reasoning parser, vLLM 0.32 then walks all the tokens so far in Python for each event (`count_reasoning_tokens`), so a long answer costs its server quadratic time. Scaling events by the engine's usual ratio would invent a bill. What is left is to keep each stream's text, and have it tokenised after a cancellation, which has not been built.

**Test.** `test_no_client_can_have_its_tokens_packed_into_fewer_events`, and for the rest the expected failure `test_a_cancelled_stream_is_charged_for_every_token_of_its_events`, in `tests/test_accounts.py`.

**Cost.** A client that sets the field gets more events than it asked for.
