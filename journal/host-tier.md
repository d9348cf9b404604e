# The store behind vLLM's host tier

## The problem

The connector copies pages itself, so it must know each kind of cache, and it declined most that agents' fleets use: speculation, sparse and
compressed attention, Mamba, and any second connector, which ruled out split prefill. vLLM's own offloading already copies all of those to
rows in host memory. [We had chosen against it](kv-plugin.md) for 0.11 s on a CPU. **Nothing here has run on a GPU.** One was asked for again,
and none could be started, so the connector's CUDA copier keeps its cautious default.

## Where to attach

| Option | Verdict |
|---|---|
| A `SecondaryTierManager`, vLLM's hook for this | Not built again. It is asked about one key at a time and sees no tokens, so it needs a subclass of the connector anyway. Its lookups and pushed stores would need a second protocol, or a second copy of the rules for asking, patience and saving. It takes rows before the bytes have come, so other requests wait on a slow store. Its constructor and its jobs changed between 0.32 and 0.36 |
| Fill and read the host tier through the calls that secondary tiers' jobs use | Chosen. The host tier becomes one more `Cache` of the same scheduler. The bridge verifies first, a row is then written, and vLLM simply hits. Lending to peers, hybrids' windows, pacing and purges came with no new code. Those five calls are the same in both releases |

The price is that it reads three things that are no interface: a row's layout, a request's record, and the tensors that a worker registers.
If a layout changed, part of a block could be left out with no digest noticing. So releases that have not run here are declined.

## What a row holds

A row is as wide as the widest group, and nothing clears it. Its unused part holds an earlier block, perhaps another tenant's. No engine would read that,
but it would be stored under the wrong tenant and outlive a purge. So only each group's own spans are saved, and the fake fills the rest with a marker that no stored file may have.

Groups may have chunks of different lengths. A stored block ends where all do, and has every row of full attention in it.

## Blocks that depend on later tokens

In 0.36 a drafter's page depends on the token after its block, and vLLM's key covers that. Routers' keys do not.

| Option | Verdict |
|---|---|
| Bind a record to vLLM's key itself | That key covers the salt, which has an era that differs between bridges, so engines would share nothing. We bind to what it covers: the namespace, the tokens and the lookahead. Media and adapters stay in the engine. Rows are found and filed by vLLM's key |
| Keep the lookahead in the record, and compare it | Safe, but the first writer keeps the name. Prompts that part exactly after a block, one fork in 16, could never load past it. A test showed 1,024 tokens loaded of 2,944 |
| The same only at chunks' ends, whose names routers need | Built. One fork in 1,024 is stuck, which by arithmetic is a tenth of the conversations of 100 turns that each fork |
| Report the other version as damaged | It would raise alerts about disks |
| Every key covers the lookahead, and a record of one byte under routers' name ends each chunk | Chosen. It costs a file a chunk. Credit can outlast its blocks by a little, or be for another continuation, which costs a recompute |

## Running it on a CPU

vLLM has no host tier on a CPU. `bench/kv/host_tier_on_cpu.py` replaces the device's batched copy by `memmove`, and its streams and events by finished ones.
The connector, the manager, the shared rows and all address arithmetic are vLLM's. So the order of real asynchronous copies is untested.

0.32 is the wheel for CPUs. 0.36 has none, so its Python ran over 0.32's kernels, with nine more compiled from its source and the model runner that it uses on Arm.
No drafter was run there, so a real lookahead has not been tried. Nor has sparse or compressed attention.

| `setups.py --tier`, 48 answers each | Largest drift | A wrong block's |
|---|--:|--:|
| Plain, on 0.32 and 0.36 | 0.000004 | 0.24 |
| Sliding windows, on both | 0.000002 | 0.38 |
| EAGLE, and n-grams | 0.000004 | 0.11 |
| Gated DeltaNet, and FP8 | 0 | 0.03 |
| Two ranks, and asynchronous scheduling | 0.000005 | 0.17 |
| Latent attention, on both | 0.018, and 0 from vLLM's own hit | 0.16 |
| `split_prefill.py` on 0.36, six answers whose prefiller loaded them | 0.000003 | |

On 0.32, latent attention missed the script's limit of a tenth of a wrong block's drift. So did the older connector, with 0.019: vLLM's own hit differs so from its recompute.

One later run of EAGLE had five other texts, though every first token was right. With no plug-in at all, 15 of 150 answers differed when three shared steps, so that is vLLM's own fault on a CPU.
With one request a step, all 48 were the same.

`hazards.py --tier` passed all ten on 0.36 with a tiny model, before the last change below. With SmolLM2 on crowded cores it has not passed: its first run found the second fault below, and its second was refused with 429s.

## Beside the connector

One engine on one busy core loaded two prompts of 4,000 tokens in turn, eight times a run, with room for 1.15 of them in its cache and in its host tier.

| First token | A recompute | From the store | A local hit |
|---|--:|--:|--:|
| The connector, two runs | 6.8 to 9.9 s | 0.18 to 0.51 s | 0.14 to 0.45 s |
| The tier, one run | 7.7 to 8.3 s | **0.9 to 2.4 s** | 0.20 to 0.89 s |

Five of those loads took 2.3 s. A trace showed each evicting the start of its own prompt, and then waiting for room to load it again.
That start is now pinned, and two more loads took 0.21 and 0.70 s. A prompt that exceeds the whole tier no longer waits for room: six at once had led to 429s.

## What went wrong on the way

| What we did | What happened | Now |
|---|---|---|
| Trusted the host tier to keep a new prompt until its save | Beside three loading clients, two hazards' prompts never reached the store | A save pins its rows, for as long as the connector holds a request. The fake also lacked vLLM's retries when the tier is full, and both were changed at once |
| Pinned them only from the save on | Live, the purge's new prompt was still not saved. Its first rows can be evicted while its last are computed, which a test then showed | Rows are pinned as they arrive, and vLLM is asked to store blocks that hit on the device too |
| Freed a load's rows when it ended, and cut a load that found no room | With four clients on a tier of 2.4 prompts, about one run in 40 missed a stored prompt. We first blamed the cut, and let loads wait 2 s for room and ask again, which was not enough. A trace showed other loads evicting it twice before its turn | Its rows also stay until its request begins, for up to 6.5 s |
| Named the class only by its module | Beside NIXL, vLLM's metrics looked it up by name, and the server died at its first answer | It registers itself |
| Allowed a partner called `NixlConnector` | That is an alias, so both engines were declined | The class's real name |
| Left a prefiller's request as it was | The split replaced `kv_transfer_params`, and the permit with it | The permit is kept. A decoder's copies have none and a salt of their own, so no unchecked block is sealed |

## Could it replace the connector?

Not yet. vLLM has no host tier on a CPU, the only place where either has run, and blocks that are stored under the connector's names would go cold.
Once it has run on a GPU, dropping the connector would delete `connector.py`, `pool.py`, both copiers, the staging views and the lists of kinds in `groups.py` and `layout.py`,
which are about 650 lines, with `tests/vllm_pages.py` and the only CUDA code that we have.
