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

The probe is in commit 41a2866b, and was left out after an independent test (by a model) on live vLLM:

- Four clients that streamed from an adapter killed a CPU engine with `--enable-lora`, in both of two runs. 0.2.0 failed none of 48 such requests. The engine crashes in `add_lora_logits` when the scored prompt shares a batch with others.
- It joined the stock model with the ten-step fine-tune in bfloat16, in 6 of 6 cuts, although their paths differed. So different paths must still keep engines apart.
- Equal weights in bfloat16 were joined in 92 of 92 cuts, 80 of them under load.

**Test.** Expected failures in `tests/test_weights.py`.
