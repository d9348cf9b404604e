# A moved stream came from two sets of weights

**Found by** an independent test (by a model).

**How it showed.** Two engines loaded different weights from `/model`, and a moved stream was part of each.

**Cause.** The path stood for the weights.

**Fix.** Without `--weights-version`, engines need the same path and matching *prints*. A print has the 20 likeliest tokens after each of 8 texts, with their mean log-probabilities over two halves of 24 variants.
Rounding falls anew in each variant, so two engines' differences in one half say nothing of those in the other. Other weights move both halves alike. Prints match if that correlation is at most 0.35, which needs no bound for each data type.
On live vLLM 0.32 on a CPU, with SmolLM2-135M and three sets of variants, against the stock model in bfloat16:

| The other engine | Mean difference after one prompt | Correlation | Match |
|---|--:|--:|---|
| Equal weights, with other kernels and chunks | 0.047 | -0.09 to 0.06 | Yes |
| Ten steps of tuning at 1e-5, in bfloat16 | 0.046 | 0.43 to 0.61 | No |
| Equal weights in float32 | 0.033 | 0.32 to 0.43 | No, with the variants in use |
| Two steps of tuning, in bfloat16 | 0.039 | -0.20 to 0.00 | Yes |

The last has no effect that can be told from rounding, so it counts as the same.
An engine that gives no log-probabilities writes 256 tokens with a fixed seed, and those must be equal. If nothing shows the weights to be the same, the new engine must write the whole answer again unforced.
That shows nothing of its weights, but the answer is then wholly its own. llama.cpp's streams only ever move in that way, so it gets no probe.

**Tried first.** Commit 41a2866b had engines score one text with `echo` and `logprobs`. That killed a CPU engine with `--enable-lora`, in `add_lora_logits`, whenever the text shared a batch.
Its bound on the mean difference also took the ten-step fine-tune for the stock model, even from another path.

**Tests.** `tests/models/test_weights.py` and `prints_tell_tuning_from_rounding_of_the_same_size`.

**Cost.** About 1,900 prompt tokens at each start of an engine, which took 3 s on one core, and one short prompt a minute, with [more under load](reloaded_weights_share_stream.md). The print adds about 900 bytes to each report of load and to the start of each trail.
Engines with another data type no longer share answers without a version, and kernels with a bias of their own could part them too. No GPU was tried. A split SGLang needs a version, since its decoder computes no prompt.
