# A completion ignores `max_completion_tokens` on an engine (open)

**Found by** an independent test of clients and connectors (by a model), on scripted engines that follow the sources of vLLM 0.36.0 and SGLang 1.0.2.

**How it showed.** `/v1/completions` gave 16 tokens where that field allowed 100, and 100 where it allowed 2 beside a `max_tokens` of 100. The manual says that it wins, as it does on a stand-in.

**Cause.** vLLM and SGLang have the field only in chats. The router reads it and estimates by it (`Reader::max_tokens`), but the bridge sends it unchanged.

**Proposed fix.** Have the bridge write it as `max_tokens`. `crates/splice/src/request.rs` ignores the field in a completion as engines do, so it must change too, or a moved stream would get another limit.

**Test.** `test_the_newer_limit_of_a_completion_wins`, in `tests/api/test_open_finds.py`, is expected to fail.
