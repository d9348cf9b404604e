# Blocks that an adapter had touched were stored as the base model's

**Found by** an independent test of the connectors (by a model), on live vLLM 0.32.0 on a CPU.

**How it showed.** One tenant streamed from an adapter while another sent a base prompt to the same engine. A second engine with no adapters later loaded 512 of those tokens from the store,
and gave another text. Its log-probabilities were off by 1.07.

**Cause.** vLLM marks "no adapter" with the index -1. Its kernels for CPUs (`lora/ops/torch_ops`) use that as a Python index, and so apply the last adapter. Its Triton kernels return early for -1.
The plug-in left out only requests that name an adapter. It sealed the others' blocks, so a fault that would have ended with one engine reached sound ones and outlived restarts.

**Fix.** The plug-in declines an engine on a CPU that has `--enable-lora`. Blocks that 9bb35fe stored are already not used again.

**Rejected.** Leaving out only the steps that an adapter shares. Every later block of that request, and of any request that hits its blocks in the engine, is tainted too.

**Cost.** Such an engine moves no blocks. No request's path in the router or bridge is touched.

**The engine's own answers** were wrong in the same way. Its bridge now has the two kinds take turns, in the order of their arrival, with two steps between them for cancelled requests to leave.
So a request waits for the other kind's answers to end, and is handed back to its router after three quarters of its time. The kernels for GPUs were read, and not run.

**Other block sizes.** Nothing that vLLM serves names its device, and only the default block size gives a CPU away. Turns on every engine would make GPUs refuse work that they do rightly.

**Given up.** Taking the model's print while an adapter writes was tried, and taken out because it [changed other answers](trial_taints_draining_bridges_answers.md).
It also left a gap. The index -1 is the last slot for adapters, which with `--max-loras` over 1 may stay empty and harmless until any later request.

**Test.** The case `--enable-lora` of `test_an_untested_engine_is_declined_by_name_and_serves_as_before` in `tests/storage/test_plugin.py`, and `test_an_engine_that_applies_an_adapter_to_its_whole_batch_gets_no_mixed_one`, whose case with a block size is expected to fail.

**Closed.** [Nothing takes turns](../adapters.md). An engine that may be on a CPU offers no adapter beside its base model. The tests are in tests/models/test_adapters.py.
