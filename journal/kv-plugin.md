# A plug-in for vLLM's blocks

## The problem

A real engine's blocks never reached the store or a peer, so sessions that outgrew the engines' memory were computed again at almost
every turn: 2.5% of their tokens hit. vLLM's own file tier and its NIXL connector move blocks without checking them, and both answer
wrongly, with status 200, from one that is swapped or stale. All runs below used vLLM 0.32.0 on a CPU, and none a GPU.
Current figures are in docs/benchmarks/engine-blocks.md. Loads have since changed: see loading-in-pieces.md. The host tier came back: see host-tier.md.

## Connector or secondary tier

vLLM loads outside code in two places. A *connector* is asked about each request, and copies to and from the cache itself. A *secondary tier*
sits below vLLM's own tier in host memory, and sees only hashes and that memory. We expected the tier to win, since vLLM would then do the
scheduling and the copies from the GPU. Both were built over the same bridge. The tier is at 1546a40, and 219bc77 takes it out.

| | Connector | Secondary tier |
|---|---|---|
| First token of 4,000, both measured at 1546a40 | 0.18 s | 0.29 s |
| Copies of a loaded block in the engine | One | Two, by way of vLLM's host memory |
| Sees the tokens, from which our keys follow | Yes | Only through a subclass of the offloading connector |
| Lends to a peer | All that the engine holds | Only what is in host memory |
| On a CPU | Runs | Needs a copier of our own |
| Between vLLM 0.32 and 0.36 | Additions only | Its constructor changed |

The connector was kept. The tier's advantage is one that we could not measure: its copies are asynchronous on a GPU, and ours hold up a step.

## Verify first, then report the hit

The usual connector reports a hit, loads it, and tells vLLM of any block that failed. That has three faults. The default policy then fails the request,
so a second setting is needed. `cached_tokens` still claims the failed blocks. And the engine's memory is taken while a slow store is read.
Ours answers "not yet" until the bridge has the blocks verified in staging memory, so the load itself cannot fail. The price is one more copy, and
that a load can be no longer than the staging memory.

Keys come from the tokens that the plug-in sends, and not from the router's rendering. A wrong template so costs credit, and never a wrong block.

## How near the limit it is

A local hit is the floor, at 66 ms. Reading, checking and copying 91 MB adds 11 to 25 ms, which is 4 to 8 GB/s and about two passes of one
core over that memory. A peer adds 42 ms, since the idle lender must be woken and copy the blocks out first. Overlapping these copies could save
at most a third of a first token that is already 19 times sooner, so it was not tried.

For sessions, the limit is engines with room for all of them. Those gave 3.56 turns a second, and engines with a third of the room that was needed gave 3.61
with the plug-in. The difference is noise: the model's own steps take the time, and faster moves would gain nothing on this machine.
Four fifths of the tokens came from the store and under 1% from a peer, so sessions do stay where they are.

## What went wrong on the way

| What we did | What happened | Now |
|---|---|---|
| Kept a finished request's blocks for 1 s, for its save | A save takes several steps, and behind long prefills the blocks were evicted unsaved. A test of purges failed on it | 1 s and 32 steps |
| Gave each saver an eighth of the staging memory | With a small engine that was 4 blocks a step | A third of what is free |
| Ended a load after 2.5 s | It cut long contexts that were arriving ten times faster than they can be computed | 6 s |
| Hashed the weights' files once the engine was up | Files replaced in between would file the old weights' blocks under the new digest, for every other engine to use. For an adapter the gap lasted until its first request | Files that changed after the process began are not trusted |
| Declined tensor parallelism | That left out most large models | One slot holds all ranks' parts. Keys for each rank would have needed the bridge to know of ranks, and to handle a block that only some have |
| Tested with random documents | A wrong block hardly moved the answer | Documents end in a refrain, and the run prints what a wrong block would do |
| Tested in 16 bits, with a limit of 0.5 on log-probabilities | The largest difference was 0.50, where a wrong block gave 1.2, so it could hardly tell them apart | 32 bits and a limit of 0.01. Nothing differs by 0.0001 |
| Found a save's blocks in a table of those last used | The slower engines of that test lost saves. The hold above was not the whole cause: a held block is not the last used, and three more requests pushed it out of the table | A save carries its own hashes |
| Let loads take all staging memory | They can wait for room that only a save frees, while the save waits for their slots. This was found by reading, and fixed together with the row above, so we do not know each one's part | Loads leave an eighth |
| Kept a measured speed until the next transfer | After one slow copy, routers would plan no other, so it was never measured again | It is forgotten after a minute |
| Counted each failed attempt at an engine | A killed engine accepts connections for a moment, so about one kill in 50 failed a request twice, with the 502 for two engines | A second failure within a second is handed back. None in 232 kills |

## A load that differed from a local hit

One run of the first token's benchmark counted one load of nine as wrong, soon after writes had begun to use `vmsplice`. It kept no details, so we repeated
its steps on six busy cores. A subclass of the connector noted each step's batch, and a CRC of each block as it was exported and as attention then read it.

| The answer and its local hit | Equal | Different | Blocks that differed |
|---|--:|--:|--:|
| A load, where both had their steps alone | 66 | 0 | 0 |
| A load, where the hit had shared a step with the bridge's trial of salts | 0 | 3, all of one prompt | 0 |
| A second local hit, alone | 4 | 0 | 0 |
| A second local hit, where one had shared a step with the trial or with a token that we sent | 4 | 8 | 0 |
| With `--max-num-seqs 1`: 18 loads and 8 hits, five of them sent with such a token | 26 | 0 | 0 |

Each difference began at a shared step. It was 0.005 to 0.21 there, and once it changed the text. So the fault was the benchmark's: it took its request for the
engine's only one, but a bridge sends trials and probes of its own, and in 16 bits a batch's shape changes the rounding. Its engines now run one request at a time, and the
comparison is still exact. A tolerance would have hidden small faults, and silencing the bridge would have measured a set-up that nobody runs.

Our first suspect, `vmsplice`, cannot cause a wrong load. The digest is taken from the slot while the save still holds it, and the reader checks it against the bytes in
its own slot. Whatever changes between the two fails that check.

## What SGLang would need

This comes from notes on SGLang 1.0.1's source, and none of it has run. Its hook is a `HiCacheStorage` backend, which is like vLLM's secondary tier.

- **A GPU.** We found no path for a CPU.
- **Keys.** A backend is handed page hashes, which cover the salt. It needs the request's tokens and permit too. Failing that, the bridge
  could map hashes to keys from the engine's events, which would cover saves and not the loads of prefixes that this engine never had.
- **Ranks.** Each rank calls its own backend, or only one does for latent attention. They would have to fill one slot together, as here.
- **Peers.** Only pages in host memory could be lent.
- **Hybrid models** need the `batch_*_v2` calls.

The socket's messages, the staging memory, the digests and the transfers name nothing of vLLM's, and would stay.

## The rules in detail

The plug-in only copies blocks between the engine's cache and *staging memory* that it shares with the bridge. That memory has no name,
and is passed over the socket, which only their user can open. Under tensor parallelism, a block holds the parts of all ranks.

| When | What happens |
|---|---|
| A prompt has blocks that the engine lacks | The request waits while others go on. The bridge reads the peer that the router chose and then the store. Each piece enters the engine's own prefix cache once it is verified, and the rest is computed. So is a part that takes less than one step |
| A prompt has its first token, and again when its answer ends | The bridge saves the blocks that the store lacks. A finished request keeps its memory meanwhile, for up to 1 s or 32 steps, whichever is longer |
| A peer asks for blocks | The engine copies them out. If it is idle, the bridge wakes it with a prompt of one token |
| Three loads in a row were slower than computing, with their copies | The bridge stops loading from the store, or from peers, and tries one load every 10 s |

Routers price a load at the speed that its bridge measured in the last minute, or else at 1 GB/s. The score adds 0.15 s for a copy from a peer, so sessions tend to stay.

A block's name and digest cover the following.

| Covered | How |
|---|---|
| The tenant, the salt and every token so far | From the tokens that the engine really has, so a router with the wrong template causes no wrong block |
| The weights | A SHA-256 of their files, with the index and configuration files beside them, the load format, and `--weights-version` if it is given. The plug-in reads the files once after the start, and moves nothing until then |
| The data type and layout | With the model's configuration and window, the quantisation, the cache's encoding and scales, each layer's kind and backend, the block size, how ranks divide the model, vLLM's version and the kind of processor |

Blocks from a prompt's first image, or other media, onwards stay in their engine. So do those of requests that do not come through the bridge,
and all blocks of LoRA adapters, whose weights vLLM reads again or swaps without telling a plug-in.

*Live* means that vLLM on a CPU gave a recompute's answers from loaded blocks.

| Accepted | Tried on |
|---|---|
| Full attention on vLLM 0.32 to 0.36 | Live on 0.32.0 and 0.36.0 |
| Asynchronous scheduling, as on GPUs | Live on 0.36.0 |
| CUDA, with its extensible cache | Its layouts and copier, with vLLM's classes on a CPU |
| FP8: `fp8`, `fp8_e4m3`, `fp8_e5m2` | Live: `fp8` on 0.36.0, and `fp8_e5m2` on 0.32.0 |
| Latent attention | DeepSeek V3's, live on 0.36.0 |
| Tensor parallelism | Live on 0.32.0 |
| Data parallelism on one host. Rank N uses the socket's path with `.N` added, from 1 on | A dense model, live on 0.36.0 |
| Full attention beside sliding windows | Gemma 3's, live on 0.36.0 |
| Full attention beside Gated DeltaNet's states | Qwen3-Next's, live on 0.32.0 |

| What happens | Result |
|---|---|
| A block is missing, damaged or filed under another name | The prompt is computed from there on. The store drops the block, and the next save replaces it |
| A store or a peer dies, freezes or is slow | A load is abandoned once it falls behind computing, but after at least 0.5 s, or half that for a peer. It also ends after 1.25 s of silence, or 6 s for one piece |
| A killed engine leaves its scheduler running | The bridge serves the plug-in that connected last |
