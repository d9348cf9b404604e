# A stop sequence in the thinking left a message with no text

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** A model on SGLang named its stop sequence while it planned. The message had a cut thinking block, no text and status 200.

**Cause.** SGLang's own `/v1/messages` sets `ignore_stop_in_reasoning` unless thinking is off. The router's conversion did not.

**Fix.** It does now, by SGLang 1.0.2's source. The fix was not run on a live engine. vLLM has no such field, and stops within reasoning, which the manual now says. Searching its text in the router instead [lets through calls that follow the stop](../stop-strings.md).

**Test.** `test_sglang_seeks_a_messages_stop_sequences_only_after_its_thinking`.
