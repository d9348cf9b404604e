# Loading in pieces, and today's vLLM and models

## The problem

The plug-in reported a hit only once the whole load lay verified in staging memory, and then copied it in one step. On live vLLM, 30,000 tokens of
144 KiB stopped every request for 0.5 to 0.8 s, after a read of 1.5 s. Staging memory limited a context, and nothing counted the copy.
It also declined vLLM from 0.35, FP8, latent attention, data parallelism and hybrid models. No GPU could be had for any of this.

## Where the pieces go

| Option | Outcome |
|---|---|
| vLLM's asynchronous loads: claim the hit, fill the blocks, and report those that failed | Read, not built. By default a failed block fails the request, `cached_tokens` still claims it, and for a hybrid model such a report raises an exception |
| Put each piece into vLLM's own prefix cache, and answer "not yet" until the last | Chosen. A load cannot fail, only end early. vLLM's own lookup decides what hits, so the plug-in promises only that a page under a hash and group is the page that vLLM had there |

The choice has three costs. The pool's methods are no stable interface, so the plug-in checks their signatures and declines others. A load takes one step more, since
blocks are entered only after their copy is reported. And vLLM's own metrics count loaded tokens as local hits.

A load takes its memory when it asks, as the request would have. Taking it piece by piece would let two loads each get half. It lets go when it ends, and not when its request
begins: vLLM stops at the first waiting request that lacks memory, so a later one's blocks would never come free. Requests that share a prefix wait for one load, or
a burst of them would evict the cache many times over. A running answer that lacks memory takes it from a load's end.

## Who copies

`bench/kv/long_loads.py`, on vLLM 0.32.0 with three busy cores for the engine, bridge and store, whose files were in memory. Six loads each, half beside another answer.
The variants ran one after another, once, so the ranges matter more than the medians.

| | Longest hold of a step | First token, less a local hit's | The read | Save's end, idle and busy |
|---|---|---|---|---|
| One offer, one copy | 512 to 794 ms | 2.04 to 2.79 s, median 2.20 | 1.38 to 2.02 s, median 1.54 | 13.5, 6.4 s |
| Pieces, 12 ms in each step | 20 to 33 ms | idle 1.61 to 3.53 s, busy 2.38 to 4.10 | 1.24 to 1.96 s | 6.2, 7.8 s |
| Pieces, on a thread | 7 to 11 ms | 1.57 to 2.52 s, median 1.73 | 1.20 to 1.76 s | 5.8, 5.5 s |

The roofline is the read alone, in the first row. The thread's median is 1.12 times that, and its worst load 1.6 times. Against their own reads, its loads took 1.01 to 1.48 times.
The copy needs 0.55 s of one core, and here it competes with sixteen threads that read. Copying in steps cannot keep up on a busy engine, since it gets only a share of the time.
It is still the default on CUDA, where a thread needs its own stream and nothing has checked that. `tests/vllm_pages.py` checks both copiers byte by byte on a GPU if it finds one, though not beside running kernels.

All copies start when a step's metadata is bound, before its forward pass. So an export that is resolved while a step is being scheduled waits for the next one, since vLLM
already counts that step's blocks as cached.

An idle engine saved slowly because it stopped stepping 50 ms after a batch, and was woken a second later. It now steps while a save is open. A slice's permit says that it is one,
and is not saved. A job that is cancelled between slices therefore saves nothing, though peers can still copy its blocks.

## When to load

Comparing measured speeds was the first idea. But one tiny or paused read would then stop loads for a minute, and with them the measurements. The bridge instead counts loads
that lost to computing by over 20 ms, stops after three in a row, and tries one every 10 s. Loads that run together are each allowed as many times the computing, since they
would have shared the engine too. Each piece's deadline is the time that computing up to its end would take, so a load that is ahead has no limit of 6 s any more.
This compares waits only. On a saturated engine a slower load would still free the processor, and that is not weighed.

## Hybrid models

We expected to store every group's page with every block. But by default vLLM keeps windows and states only at a prompt's end and at forks, and they would be several times the bytes.
So full attention stays a chain, and each other page is stored as a chunk of its own, which needed no change in stores. A load searches backwards from the chain's end for a place
that has them all. Peers do not lend for hybrids, since a router does not know those places. It may for the same reason credit the store with too much.

## What only live engines showed

| What happened | Now |
|---|---|
| 0.36 has no `skip_reading_prefix_cache`. Two readings of its source had missed that, and the exception ended the engine | Requests' fields are checked, and a vLLM that lacks one is declined |
| The plug-in of 92908b1b raised an exception at an offer's new field | Fields with their default are left out, and a test pins the line |
| Latent attention's loaded answers were off by 0.22, as much as a wrong block | vLLM's own local hit was off by up to 0.12 with no plug-in, because its CPU kernel for one token disagrees with its prefill. With four tokens after the hit, loads equal its hit exactly |
| FP8 in 16 bits drifted by 0.016 beside other requests | With one request a step it is exact |
| Mamba 2 with prefix caching, and experts shared between ranks, fail inside vLLM on this CPU | Declined, as are `fp8_ds_mla` and sparse attention, which nothing has run either. Each layer must be of a listed class and encoding, since a checkpoint can choose the latter itself. Gated DeltaNet ran |

On 0.36 with events, SmolLM2 gave a recompute's 24 texts, within 0.00002. A tiny model with asynchronous scheduling passed all ten hazards, in two runs.
With three clients on an engine that holds two prompts, a bridge counted 36 wrong predictions of hits in 1,900 requests, and then 68 in 426.
An independent test (by a model) saw mostly unforeseen hits there, and reproduced them: a request hit what another had just loaded, and only its own load counts as an explanation.
[That is open](bugs/shared_loads_are_unforeseen.md). That test also found that a restarted bridge took its engine's staging memory for blank, so a purge left blocks in it.
A bridge now overwrites that memory when a plug-in connects.

vLLM has no wheel of 0.36 for CPUs. Its kernels were compiled from its source package, and run with the model runner that it uses on Arm.
