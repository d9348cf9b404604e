# A bridge's trial of adapters changed the answers that its predecessor still relayed

**Found by** an independent test (by a model), on live vLLM 0.32 on a CPU. It came with 8b18bb30, and was never released.

**How it showed.** One of a group's two bridges got SIGTERM during a greedy answer of the base model. 218 of its 400 tokens differed from the engine's own, though no client had named an adapter.

**Cause.** The heir took its own lack of jobs for an idle engine. It ran adapters there, to see if they [change other answers](adapter_taints_stored_blocks.md) and to [take their prints early](first_adapter_request_is_not_split.md).

**Fix.** Both were taken out. A bridge runs an adapter only for a request that names it, or if that is its `--model`.

**Rejected.** Asking the engine's gauges first. They lag, may be missing, and say nothing of a request that another client sends a moment later.

**Test.** `test_no_adapter_is_run_unasked_since_it_could_change_other_clients_answers`.

**Cost.** A CPU with `--block-size` gets no turns again, and an adapter's first request waits for its print again. Both are known issues.
