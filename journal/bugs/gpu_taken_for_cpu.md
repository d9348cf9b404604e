# A GPU was taken for a CPU

**Found by** an independent test (by a model), on a mock engine.

**How it showed.** An adapter's request got a 429 beside one stream of the base model, on an engine that had chosen blocks of 128 tokens as some GPU kernels do.

**Cause.** That size alone stood for a CPU, where the two kinds took turns.

**Fix.** [Nothing takes turns](../adapters.md), and an extensible KV cache rules a CPU out.

**Test.** `test_a_gpu_runs_an_adapter_beside_its_model` in tests/models/test_adapters.py.
