# The finer rules for moving an engine's blocks

[The manual](../docs/engine-blocks.md) has what an operator acts on. These are the mechanisms and corner cases behind it.

## The two connectors

| | `QuillpathTier` | `QuillpathConnector` |
|---|---|---|
| Choose it | On GPUs, and for speculation, split prefill or a model that the other declines | On CPUs, where vLLM has no host tier, and on vLLM 0.33 to 0.35 |
| Blocks go through | vLLM's own tier in host memory. vLLM copies to and from the GPU | Nothing else. It copies to and from the GPU itself |
| Peers can lend | What is in their host tier | What is in their cache |

## Loading, saving and lending

The plug-in only copies blocks between the engine's cache, or its host tier, and *staging memory* that it shares with the bridge. That memory has no name,
and is passed over the socket, which only their user can open. Under tensor parallelism, a block holds the parts of all ranks.

| When | What happens |
|---|---|
| A prompt has blocks that the engine lacks | The request waits while others go on. The bridge reads the peer that the router chose and then the store. Each piece enters the engine's own cache once it is verified, and the rest is computed. So is a part that takes less than one step |
| A prompt has its first token, and again when its answer ends | The bridge saves the blocks that the store lacks. A finished request keeps its memory meanwhile, for up to 1 s or 32 steps, whichever is longer |
| A peer asks for blocks | The engine copies them out. If it is idle, the bridge wakes it with a prompt of one token |
| Three loads in a row were slower than computing, with their copies | The bridge stops loading from the store, or from peers, and tries one load every 10 s |
| A client gives notice of a turn | An engine loads the prompt, and computes what is left of it |

Routers price a load at the speed that its bridge measured in the last minute, or else at 1 GB/s. The score adds 0.15 s for a copy from a peer, so sessions tend to stay.

| Setting | Default | Meaning |
|---|---|---|
| `staging_gib` | 4 | Staging memory for each data-parallel rank, taken at the start and no larger than its cache. It does not limit a prompt's length |
| `copy_beside_steps` | `true` on CPUs, `false` on CUDA | Only for `QuillpathConnector`. Copy on a thread, and on CUDA with pinned memory and a stream of its own. Otherwise each step copies for 12 ms. No GPU has checked that stream's ordering |

## What names a block

| Covered | How |
|---|---|
| The tenant, the salt, every token so far and any that a drafter has seen beyond | From the tokens that the engine really has, so a router with the wrong template causes no wrong block |
| The weights | A SHA-256 of their files and a drafter's, with the index and configuration files beside them, the load format, and `--weights-version` if it is given. The plug-in reads the files once after the start, and moves nothing until then |
| The data type and layout | With the model's configuration and window, the quantisation, the cache's encoding and scales, each layer's kind and backend, the block size, how ranks divide the model, vLLM's version and the kind of GPU, or the CPU's instruction sets |

Blocks from a prompt's first image, or other media, onwards stay in their engine. So do those of requests that do not come through the bridge,
and all blocks of LoRA adapters, whose weights vLLM reads again or swaps without telling a plug-in.

While engines of two kinds serve the same model name, a store keeps each kind's blocks, and routers count for each engine only those that it can load.
A new router of a large fleet does not tell kinds apart while it still asks the others what stores hold. That costs recomputes and nothing else.

## Failures

| What happens | Result |
|---|---|
| A block is missing, damaged or filed under another name | The prompt is computed from there on. The store drops the block, and the next save replaces it |
| A store or a peer dies, freezes or is slow | A load is abandoned once it falls behind computing, but after at least 0.5 s, or half that for a peer. It also ends after 1.25 s of silence, or 6 s for one piece |
| A killed engine leaves its scheduler running | The bridge serves the plug-in that connected last |
| The bridge dies or freezes | The engine waits for up to 6.5 s, and computes. The plug-in connects again when a bridge is back |
| Saves cannot keep up | They are dropped and counted |
| A tenant is purged | Stores erase its blocks, and bridges overwrite their staging memory. Those in an engine or its host tier become unreachable, and stay until it evicts them |

A block is checked when it enters an engine, and not again while it stays in that engine's own cache or host tier.

## Metrics

Each name begins with `quillpath_bridge_`. Blocks are the engine's own, whatever their size.

| Name | Meaning |
|---|---|
| `moves_blocks`, `plugin_declined` | 1 while the plug-in is in use, and while it is declined |
| `loaded_blocks_total{source}`, `saved_blocks_total`, `lent_blocks_total` | Blocks from a `peer` or the `store`, to the store, and to peers |
| `damaged_reads_total` | Reads in which a block failed its check |
| `open_saves`, `unfinished_saves_total` | Prompts that are being saved, and those that the store did not get whole |
| `staged_blocks` | Staging memory in use |
