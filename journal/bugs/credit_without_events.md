# Credit outlasts five seconds where nothing tells of an eviction

**Found by** reading the source (by a model), and then reproduced. It is open.

| Where | Why it stays | Test that is expected to fail |
|---|---|---|
| An engine without events | Its only word on a prompt is the count of hits in an answer, and asking caches the prompt again. Credit that ended after 5 s would break the promise that a held block is credited, and move every session | `test_credit_ends_when_an_engine_empties_its_cache_and_does_not_say` |
| `--let-engine-idle` | vLLM publishes a reset only after a step, and the flag forbids causing one | The same |
| The middle of a hybrid model's chain | Credit for a block stands for all before it. A chain that can hit only at its end cannot be said that way, so this needs another index | `a_prompt_that_ends_where_a_hybrid_model_has_evicted_its_state_has_no_credit` |

Each costs a recompute, and never a wrong answer.
