# A cancelled stream was charged for its events, not its tokens

**Found by** an independent test from field reports (by a model).

**How it showed.** With `stream_interval` 2,000, a client that hung up was charged 2 tokens for 2,001. An engine's own `--stream-interval`, or speculative decoding, lowered the charge in the same way.

**Cause.** An engine gives its count only at the end, so events were counted in its place.

**Fix.** The bridge removes the field, so no client can choose this. For a request with limits or a log, the router also counts the text of each answer, its reasoning and its calls' arguments with the model's tokeniser, a KiB at a time. The charge is the larger of that count and the events, until the engine gives its own. So that no tenant is overcharged, the count leaves out an echoed prompt, the escapes in arguments and replacement characters, and stops at `max_tokens`.

**What is left.** A router that was not given the model's tokeniser counts runs of letters, digits and marks (`cancelled_stream_undercharged.md`). That is too few, but no longer falls as the interval grows. The embedded vocabulary would count too many in other scripts. Tokens that an engine's parser hides are not seen at all.

**Considered.** Asking for usage in every event (`continuous_usage_stats`) would be exact. But with a reasoning parser, vLLM 0.32 then walks all the tokens so far in Python for each event (`count_reasoning_tokens`), so a long answer costs its server quadratic time. Scaling events by the engine's usual ratio would invent a bill.

**Test.** `test_no_client_can_have_its_tokens_packed_into_fewer_events` and the three tests after it, in `tests/tenants/test_accounts.py`. On live vLLM with `--stream-interval 20`, four streams that were cancelled after 101 tokens, in 6 or 7 events, were logged with 99 to 101.

**Cost.** A client that sets the field gets more events than it asked for. A router parses each event of such a request. With 32 streams at once, that was within the noise of its 45 to 58 µs an event.
