# A moved stream came from two sets of weights

**Found by** an independent test (by a model).

**How it showed.** Two engines loaded different weights from `/model`, and a moved stream was part of each.

**Cause.** The path stood for the weights.

**Fix.** The engine scores a fixed text, and the trail, the ticket and the offer carry those log-probabilities. Their mean difference may be twice the step of the logits, from 0.001 to 0.0625.
Weights that are not shown to be equal may only write the whole answer again, unforced. Live vLLM 0.32 on a CPU, asked directly, gave:

| Engines | Mean difference |
|---|--:|
| One engine, asked again | 0 |
| Equal weights in bfloat16, with other kernels and chunks | 0.032 |
| Two steps of tuning at 1e-5, in float32 | 0.011 |
| Ten steps, in float32 | 0.052 |
| Ten steps, in bfloat16 | 0.042 |

So one fixed bound cannot serve, and the last fine-tune lies within rounding. Only a version tells it apart.

**Test.** `tests/test_weights.py`.

**Cost.** One short prompt for each trial and move, and about 120 bytes in each report of load. A split SGLang's decoder computes no prompt, so it needs `--weights-version`.
