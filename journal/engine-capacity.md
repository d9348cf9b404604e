# How much an engine holds

## The problem

An engine without events is credited with what it has served, until newer prompts fill its cache or a miss shows an eviction. Both ends came far too soon, and a session
without credit moves and is computed again.

| Guess | Truth | Later turns that missed |
|---|---|--:|
| The cache is `num_gpu_blocks` × `block_size` | That block is the smallest group's: 4 tokens for DeepSeek V4, whose attention has 256. The count is of all ranks | 35 of 48 |
| Routers' tokens are the engine's | The embedded vocabulary has three for an ideograph | about 50 of 80 |
| The GPU is the only tier | Most agents' set-ups offload | over 90 of 160 |
| Any miss shows an eviction | A hybrid model misses wherever no earlier prompt ended or forked | 13 to 21 of 24 |

## The size

We read vLLM 0.36 and SGLang 1.0.2. vLLM gives `kv_cache_size_tokens` for each rank, and both of its own host tiers give their sizes, which we had not expected.
SGLang's Rust server gives its host pool, and its Python server only the ratio. Those tiers copy what the GPU holds, so the size is the largest tier and not the sum.
`SimpleCPUOffloadConnector`'s lazy mode does not, and is undercounted by the GPU's part. llama.cpp's cache of prompts is limited in bytes, and its pages do not give that.

A size that is not told is taken to be large. Credit that lasts too long sends a session back to an engine where it misses, as it would anywhere. Credit that ends too soon makes a miss.

## The scale

| Option | Verdict |
|---|---|
| Four keyed tokens for one, as with events | Not built. In English, an engine could then have four times too many sessions before any left it |
| One ratio of whole prompts' counts | Not built. After an English opening of 11,000 tokens, 3,000 of Chinese would count as 6,300 |
| A count for each block in the tree | Not built. It has the same error, since the first prompt does not say where its opening ends |
| vLLM's counter of computed tokens alone | Not built. It includes trials, and a hybrid model's recomputed last block |
| **The lower of the counter and the answers' new tokens** | Chosen. Each can only be too high |

Only new tokens count, since a cache is made of those. The first version decayed the two sums at different moments, which made the counter a quarter too high with prompts of a quarter of the cache:
5.7% of Chinese turns after an English opening missed, and 0.6% once that was mended.

## A miss

A miss now ends others' credit only if the prompt went on from the end of a served one, was long enough to hit three of the engine's blocks, and is the second such from two sessions with no hit on an older prompt between them.
One witness would be enough if engines' templates only appended. They also rewrite: a date, a level of effort, or reasoning that is cut from earlier turns.
Asking the engine for an older prompt would be a proof, but needs its tokens, and a miss would then evict a session itself.

## What is left

With a hybrid model, no reported hits, another language than the opening's and turns of a few tokens, both counts are too high at once. In three runs of 400 such turns at 62%, up to three missed.
`kv_cache_size_tokens` is for prompts of a whole window, so a hybrid model holds fewer tokens of short ones.
