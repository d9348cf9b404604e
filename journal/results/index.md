# Index benchmark

    bench/run index            # every shape, then growth: about half an hour
    bench/run index --quick    # a smaller `fleet`: about two minutes

This feeds one seeded cache history to Quillpath's index, SMG's `kv-index` 2.0.0 and `dynamo-kv-router` 1.6.1, each in
its own process with mimalloc, and without sockets. No index gave a wrong answer in 4.8 million comparisons with brute force in each trial.

The figures were last measured at commit 674b11b. [The journal](../index.md#48-bits-a-block) says how the index has changed since.

## Results

There are 2,400 workers of 200,000 blocks, with 12 million updates a second, and prompts have 2,250 blocks. Each row is one
run with `--threads 4`, on 8 cores of a shared 32-core AMD EPYC virtual machine. A cell gives Quillpath / SMG / Dynamo, and then
the best peer's figure divided by Quillpath's. Where Dynamo is missing, a separate run showed it to be behind SMG in all three measures.

| Shape | Prompts | CPU, ns an update | Memory, GB | Lookup p99, µs |
|---|---|---|---|---|
| `fleet` | One system prompt, one of 48,000 repositories, and a private tail | 2.5 / 60 / 125: **24** | 0.99 / 27.9 / 34.6: **28** | 4.8 / 30 / 71: **6.3** |
| `fleet-95` | The same, on workers with 5% less memory | 2.7 / 99: **37** | 0.97 / 14.9: **15** | 4.0 / 26: **6.5** |
| `small-events` | 16 blocks an event, instead of about 130 | 10.8 / 80: **7.4** | 0.99 / 28.1: **28** | 4.2 / 39: **9.2** |
| `ragged` | Each diverges from its repository at its own position | 3.9 / 69: **18** | 1.05 / 28.0: **27** | 7.1 / 159: **23** |
| `many-tenants` | 240 tenants | 6.7 / 64 / 140: **9.6** | 1.69 / 31.2 / 44.5: **18** | 4.5 / 25 / 9.7: **2.2** |
| `heavy-sharing` | 300 repositories | 4.5 / 67: **15** | 0.89 / 26.5: **30** | 4.1 / 24: **5.8** |
| `one-prefix` | Only the first 1,000 blocks are shared | 5.7 / 90: **16** | 3.38 / 33.9: **10** | 1.9 / 8.6: **4.5** |
| `no-sharing` | Nothing is shared | 4.2 / 69: **16** | 3.69 / 35.0: **9.5** | 1.9 / 4.4: **2.3** |
| `fleet`, 240 workers | | 2.0 / 36 / 96: **18** | 0.13 / 2.8 / 3.6: **21** | 2.8 / 7.3 / 10.5: **2.6** |
| `fleet`, 10,000 workers | The peers do not fit | 7.8 | 3.86 | 4.4 |

The target ratios are 8, 10 and 3 on `fleet`, and 2 elsewhere. SMG's tables double just below 200,000 blocks a worker, so `fleet-95` is the
fairer comparison of memory. On a second machine, the lookup ratio was **1.9 on `no-sharing` and 1.6 at 240 workers, which
misses the target**. In those two, few workers hold each prompt, and Quillpath's lead comes from not visiting every holder.

## Method

- **Memory** is the resident size once every worker has been filled and turned over. It includes the history's generator.
- **CPU** is the whole process's while one thread applies further events. Making the events is not timed.
- **A lookup** finds the 16 workers with the longest prefix, and the overlap of 8 others. Two threads make 40,000 a second at random times.

Quillpath's events name ranges of blocks, where the peers' list every block's hash. Most of the gain in CPU and memory comes from
that. [The journal](../index.md#notes-on-the-benchmark) has the peers' settings and the limits of the comparison.
