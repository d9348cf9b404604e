# A long answer of an adapter keeps its model's requests off a CPU

**Found by** an independent test (by a model), on live vLLM 0.32.

**How it showed.** A stream's bridge was killed, and the other engine ran one long stream of an adapter. The first ended in an error. On a lone engine, new requests for the base model got 429s.

**Cause.** [A turn](adapter_taints_stored_blocks.md) lasts until all its answers have ended.

**Fix.** A moved stream that has found no other engine in half its time waits for its turn, with keep-alives. No later request of the other kind passes it.

**Still open,** as `long_turn_keeps_requests_out`: new requests are refused. An answer that cannot move can neither pause nor share a step, so only ending it would let them in.
Streams that can move could leave after a bounded turn, which was not tried.

**Tests.** `test_a_moved_stream_outwaits_a_long_turn_of_an_adapter`. `test_a_long_stream_of_an_adapter_on_a_cpu_keeps_no_request_for_its_model_out` shows the refusal, and is expected to fail.

**Cost.** Such a stream can pause for over ten seconds.
