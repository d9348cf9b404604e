# Moving live engines' blocks

**Nothing here has run on a GPU.** These figures are for [the plug-in](../../docs/engine-blocks.md) in vLLM 0.32.0, in a third party's build for CPUs, with
SmolLM2-135M-Instruct. A block is 128 tokens and 2.9 MB. Two engines had three cores each, on eight pinned cores of a busy 32-core AMD EPYC
virtual machine. All nodes ran there over loopback, and the store's files were in the page cache. A GPU computes a prompt much faster, so expect smaller ratios.

The commands install vLLM and the model under `target/peers`, and need a release build.

First tokens, sessions and hazards were last measured at e66e1b1, before loads came in pieces.

## The first token

    PYTHONPATH=bench python3 bench/kv/first_token.py    # also part of `bench/run kv`

The prompt has 4,000 random tokens, of which 3,968 (91 MB) can be loaded. Times are a client's, through a router and a bridge. Each cell is the median of seven prompts, or 21 for the first two rows.

| The prefix comes from | First token | Range | Sooner |
|---|---|---|---|
| A recompute | 2,021 ms | 1,964 to 2,182 | |
| A local hit | 66 ms | 60 to 76 | 30 times |
| A peer | 108 ms | 102 to 121 | 19 times |
| The store, saved by another engine | 77 ms | 74 to 91 | 26 times |
| The store, after a restart | 91 ms | 86 to 97 | 22 times |

All 21 loads gave exactly a local hit's text and log-probabilities over 32 tokens, when they had their steps alone.

## Long loads

    PYTHONPATH=bench python3 bench/kv/long_loads.py

Six loads of 30,000 tokens (4 GB), with three cores for all programs. Reading them alone takes a median of 1.54 s.

| Copies | Longest hold of a step | The whole load |
|---|---|---|
| Beside steps | 7 to 11 ms | 1.73 s (1.57 to 2.52) |
| In steps, as on CUDA | 20 to 33 ms | 2.96 s (1.61 to 4.10) |

## Each kind of cache

    PYTHONPATH=bench python3 bench/kv/setups.py

Three clients sent 48 or more prompts to two full engines with a tiny random model. For each kind, every text was a full recompute's, and no log-probability of a first token moved by 0.00001.
Only latent attention's moved, by 0.015, exactly as on a local hit. A wrong block moves them by 0.05 to 0.9.

## Sessions beyond the engines' memory

    PYTHONPATH=bench python3 bench/kv/sessions.py --seeds 0 1

Each engine has room for 12,288 tokens. Sessions begin with 2,000 to 5,000 tokens, add up to three times both engines' memory, and differ fourfold in how often they are used.
For 45 s, four clients each send a session's next turn, which adds 50 to 150 tokens, and wait for its 16 tokens of answer. A cell gives the run for each seed.

| | Turns a second | Median first token | Tokens that hit |
|---|---|---|---|
| Quillpath with the plug-in and a store | **4.74, 3.61** | 0.25, 0.32 s | 96, 96% |
| Quillpath without the plug-in | 0.72, 0.70 | 2.98, 2.36 s | 3, 17% |
| Sticky routing over LMCache | 3.31, 3.12 | 0.42, 0.42 s | 96, 96% |
| Sticky routing to engines with room for every session | Not run, 3.56 | Not run, 0.33 s | Not run, 96% |

Two runs cannot prove the lead over LMCache 0.5.7. It ran as its multi-process server, with 6 GB and chunks of 128 tokens, and does not verify blocks.
Sticky clients go straight to their engines. No request failed, and no answer differed from a recompute's by more than rounding.

## Hazards

    PYTHONPATH=bench python3 bench/kv/hazards.py

Three clients ask about ten documents that exceed the engines' memory, so that most prompts come from one of two stores or from the peer. Meanwhile the script
does the following, one after another. The engines compute in 32 bits, and each first token is compared with one for which no block was moved.
A wrong last block would move a log-probability by at least 0.3 to 1.9, depending on the run's documents. The limit is 0.01, and no answer differed by as much as 0.0001.
A build that accepts any digest fails the check, with differences of 5.7.

| Hazard | Whole answers | Others | Longest wait |
|---|---|---|---|
| Every stored block is damaged | 90 | | 2.0 s |
| Every stored block is swapped with another | 35 | | 3.4 s |
| A second tenant sends the same prompt, and hits nothing | 48 | | 3.5 s |
| A tenant is purged, its blocks leave the disks, and it hits nothing | 116 | | 2.4 s |
| A store freezes | 36 | | 2.4 s |
| A store is killed | 83 | | 2.4 s |
| A bridge freezes | 30 | | 2.1 s |
| A bridge is killed | 281 | One of its streams ended with `event: error` | 1.2 s |
| An engine freezes | 50 | | 2.0 s |
| An engine is killed | 191 | Two requests that named that engine got a 503 | 3.8 s |

Each victim's credit ended within 5 s, and all staging memory came back. With two cores an engine, the longest wait was 7.3 s.
