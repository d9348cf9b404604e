# Streamed thinking had no `signature_delta`

**Found by** an independent test of clients (by a model).

**How it showed.** Anthropic's streams end each `thinking` block with this event, and ours did not. The Python SDK's final message was right, but it never gave its `signature` event.

**Cause.** The empty signature was only in the block's start.

**Fix.** The event is sent, with the same empty signature.

**Test.** `test_streamed_thinking_ends_with_its_signature`.

**Cost.** One event for each such block.

**Since then** the signature is no longer empty, as [some libraries need one](../sessions.md).
