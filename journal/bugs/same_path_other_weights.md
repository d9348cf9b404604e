# A moved stream came from two sets of weights

**Found by** an independent test (by a model).

**How it showed.** Two engines loaded different weights from `/model`, and a moved stream was part of each.

**Cause.** The path stood for the weights.

**Still open.** A probe was tried: each engine scored a fixed text with `echo` and `logprobs`, and bridges allowed a mean difference of twice the step of the logits, from 0.001 to 0.0625.
Live vLLM 0.32 on a CPU, asked directly, gave:

| Engines | Mean difference |
|---|--:|
| One engine, asked again | 0 |
| Equal weights in bfloat16, with other kernels and chunks | 0.032 |
| Two steps of tuning at 1e-5, in float32 | 0.011 |
| Ten steps, in float32 | 0.052 |
| Ten steps, in bfloat16 | 0.042 |

So one fixed bound cannot serve, and the last fine-tune lies within rounding. Only a version tells it apart.

The probe was left out because, in one live run with it, a vLLM with `--enable-lora` on a CPU died as three streams moved to it at once.
Its error set a size of 3 against one of 57, about the probe's length. So the likely cause, not confirmed, is a scored prompt that shares a batch with other requests.

**Test.** Expected failures in `tests/test_weights.py`.
