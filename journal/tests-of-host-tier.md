# Tests of the store behind the host tier

An independent test (by a model) of [`QuillpathTier`](host-tier.md). It read vLLM 0.32 and 0.36, and ran 0.32 on a CPU. Nothing ran on 0.36 or a GPU.

## Finds

| Find | How it showed | Now |
|---|---|---|
| **A wrong block, with another tenant's bytes in it.** With `kv_producer` and asynchronous scheduling, vLLM may pre-empt a request whose last token is on its way. The request then ends, and its last block is copied to the host tier a step after another has taken it. We would seal that row | Two tenants' prompts of 1,020 tokens in 16 blocks of 128, with answers of 50 and 5 tokens. The second one's next turn drifted by 0.03 to 0.04, three times of three. With `kv_both`, where vLLM waits for that token, it drifted by 0.000002 | The engine refuses that role at its start. Declining would have left vLLM's own hits wrong |
| **A purge missed a killed engine's host tier.** vLLM unlinks a plain host tier's file at once, but not that of the kind that we choose. Each crash also kept a tier's memory, in a pod too | 15 MB were still in `/dev/shm` after `purge` had succeeded. The benchmarks removed such files themselves | The plug-in unlinks them once every process has mapped them. At a clean stop, 0.32 then warns that the file is missing |
| **Beside NIXL on 0.32, the engine died at its start.** There a `MultiConnector` gives every connector the first one's handshake | `split_prefill.py` ended in a `ValueError`. The fake engine's test had passed, as 0.32 but with 0.36's handshakes | Declined by name. The split itself gave six right answers |

Whoever makes the third work on 0.32 must mind that its NIXL cuts a prefiller's prompt and keeps the old hashes. We would then pair a block's tokens with another's row. 0.36 cuts both.

## What held

vLLM's key adds adapters, media, prompt embeddings and the salt to the tokens, and in 0.36 the lookahead. Each is in our name or keeps its blocks in the engine.

Six clients of two tenants asked one engine for first and second turns, and cancelled three in ten. It had asynchronous scheduling and a host tier of 16 MiB.
Meanwhile a tenant was purged twice, and the bridge was killed once and frozen for 7 s.

| Model | Answers checked | Cancelled | Pre-emptions | Tokens from the store | Largest drift | Rows left pinned |
|---|--:|--:|--:|--:|--:|--:|
| Plain | 317 | 148 | 2 | 207,000 | 0.000005 | 0 |
| Sliding windows | 237 | 106 | 7 | 128,000 | 0.000002 | 0 |

## Left open

- Two engines that start together on one host with the same `engine_id` would share rows. vLLM's default id is random. This was read, and not run.
- `setups.py` judges only first tokens, and the model checks every draft. So its EAGLE run would pass with wrong pages for the drafter, and at one request a step no load runs beside an answer.

## The hazards with SmolLM2

`hazards.py --tier` has still not passed. No answer drifted by 0.0001, where a wrong block would by 2.7 or more. Each engine had one core of a busy machine.

| Run | Passed | Failed |
|---|---|---|
| First. Other tests shared its cores during the first four hazards | The six with a frozen or killed node | Damaged blocks, swapped blocks, a second tenant and a purge: six 429s in all, and waits of up to 13.7 s |
| Second, stopped for time while it awaited a load from a peer in the fifth | Damaged blocks, and a purge | Swapped blocks, and a second tenant: three 429s in all |

All four of those hazards compute whole prompts, so slow cores may be the cause. The connector was not run beside it, so the wait for room is not ruled out.
