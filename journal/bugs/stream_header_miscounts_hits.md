# A stream's header gives a forecast of its hits (open)

**Found by** an independent test (by a model), on live vLLM 0.32. The cause is from a reading of the code.

**How it shows.** On an engine without cache events, `x-quillpath-tokens` said `fast=176` beside `cached_tokens` 160, and `fast=16` beside 0, in 3 of 9 streams.

**Cause.** `Outbox::send_head` sends a forecast in blocks of 16 tokens, whatever the engine's blocks are.

**Proposed fix,** not tried. Round it to the engine's blocks.

**Test.** `test_a_streams_header_has_the_hits_of_its_usage_on_an_engine_with_large_blocks`, which is expected to fail.
