# An adapter's probe keeps the base model out of an idle engine

**Found by** an independent test (by a model), on live vLLM 0.32 on two threads of a CPU.

**How it shows.** A client streamed one token from an adapter. The next request, for one token of the base model, got a 429 after 9.3 s, though no other client's request was open.

**Cause.** The first probe of an adapter's weights outlives its request, and keeps that request's place in the adapters' turn until all its prompts are done. It must have a place, or it would [taint the base model's answers](adapter_taints_stored_blocks.md).

**No fix was tried.** The probe could give its place up between its calls, and wait for a new one. But it holds the adapter's reading meanwhile, which a request within the turn may be waiting for, and a mistake there gives wrong answers where this only refuses.

**Test.** `test_an_adapters_slow_probe_keeps_no_request_for_its_model_out` is expected to fail.

**Closed.** [Nothing takes turns](../adapters.md). An engine that may be on a CPU offers no adapter beside its base model. The tests are in tests/models/test_adapters.py.
