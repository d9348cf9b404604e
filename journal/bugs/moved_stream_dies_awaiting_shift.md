# A long answer of an adapter keeps its model's requests off a CPU

**Found by** an independent test (by a model), on live vLLM 0.32.

**How it showed.** A stream's bridge was killed, and the other engine ran one long stream of an adapter. The first ended in an error. On a lone engine, new requests for the base model got 429s.

**Cause.** [A turn](adapter_taints_stored_blocks.md) lasts until all its answers have ended.

**Still open.** No fix has been tried. Streams that can move could leave after a bounded turn and go on in the next. The turns stay, since without them these answers were wrong.

**Test.** `test_a_long_stream_of_an_adapter_on_a_cpu_keeps_no_request_for_its_model_out` shows the refusal, and is expected to fail.
