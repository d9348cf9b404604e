# The store's speed for engines' blocks

With every block verified, Quillpath's store reads 1.2 to 1.9 times as fast as the better of LMCache and Mooncake, and writes 0.9 to 1.4 times as fast.
That is on six cores, and on 32 one client writes only half as fast as LMCache. **It is not twice as fast**, because a tuned LMCache is already near the speed of plain TCP.
All of this is over loopback, from the page cache and without TLS. None of it has run on a GPU or a fast network.

```sh
bench/run kv --quick                                  # also the first token on live vLLM
bench/run kv --no-engines --block-bytes 8388608       # three passes, and more settings of the peers
```

It installs LMCache 0.5.7 and Mooncake 0.3.13 from PyPI and unpacks Debian's Redis, and needs `cc` and 7 GB of free disk. In its JSON,
`throughput_ratio` is the **lowest** of the four ratios below, `first_token_ratio` is the lowest gain in [the first token](engine-blocks.md#the-first-token),
and `wrong` counts Quillpath's wrong blocks and answers. No block was wrong or missing in any run on this page.
The one whole run that included live vLLM gave a `first_token_ratio` of 18 and a `wrong` of 1, because one loaded answer differed from a local hit's. The likely cause is
[rounding in a shared batch](../kv-plugin.md#a-load-that-differed-from-a-local-hit), which the benchmark now rules out.

## Method

A client is a process that moves one prompt of 94 MB at a time. A round is 32 prompts, and a figure is the median of three rounds after three to warm up. Each of eight
clients reads what another wrote. Timed reads check both ends of each block, and an untimed read compares every byte.

| Contestant | Set-up |
|---|---|
| Quillpath | One store with files on ext4, which evicts as it is written to. Clients use the bridge's own code, and sign and verify every block |
| LMCache | Its C++ connector to Redis, without the Python above it. The blocks are spread over one Redis server for each core |
| Mooncake | Its store's batched calls on registered memory, over TCP with pooled connections, and a node for each core |
| TCP | Bare sockets between two processes' memory, with four streams a client |

The peers keep blocks in memory, verify nothing, and are emptied between rounds at no cost. They get the same congestion control as Quillpath's links.

## On six cores

Cells are GB/s, and in brackets the CPU seconds a GB of clients and servers together. Each is one `--quick` run on six pinned cores of a
busy 32-core AMD EPYC virtual machine, without link-time optimisation. Single figures vary by up to a third with the machine's other work.
The smallest blocks were measured while another program deleted files on the same cores.

| Block | Contestant | Write, 1 client | Read, 1 client | Write, 8 clients | Read, 8 clients |
|---|---|--:|--:|--:|--:|
| 0.13 MB | Quillpath | 4.4 (0.87) | 7.0 (0.60) | 3.7 (1.17) | 7.6 (0.61) |
| | LMCache | 3.1 (1.16) | 5.1 (0.69) | 4.1 (1.14) | 6.2 (0.69) |
| | Mooncake | 1.3 (1.81) | 2.9 (1.14) | 2.0 (2.73) | 1.7 (3.16) |
| | TCP | 8.2 (0.48) | 8.1 (0.48) | 10.6 (0.49) | 10.1 (0.49) |
| | **Over the best peer** | **1.43** | **1.37** | **0.91** | **1.24** |
| 2.9 MB | Quillpath | 9.2 (0.45) | 14.1 (0.33) | 13.4 (0.44) | 17.1 (0.33) |
| | LMCache | 10.4 (0.49) | 9.0 (0.57) | 10.4 (0.54) | 9.1 (0.61) |
| | Mooncake | 2.4 (1.11) | 4.8 (0.75) | 5.2 (1.13) | 3.9 (1.50) |
| | TCP | 10.5 (0.42) | 9.8 (0.43) | 12.5 (0.48) | 12.7 (0.47) |
| | **Over the best peer** | **0.88** | **1.57** | **1.29** | **1.89** |
| 8.4 MB | Quillpath | 9.3 (0.51) | 12.5 (0.36) | 10.3 (0.56) | 16.0 (0.37) |
| | LMCache | 10.6 (0.45) | 7.8 (0.66) | 10.7 (0.54) | 8.5 (0.65) |
| | Mooncake | 2.2 (1.13) | 5.3 (0.71) | 5.5 (1.10) | 4.4 (1.35) |
| | TCP | 10.0 (0.44) | 10.3 (0.42) | 8.7 (0.67) | 8.6 (0.68) |
| | **Over the best peer** | **0.88** | **1.60** | **0.96** | **1.88** |

One TCP stream carries 3.5 to 5.4 GB/s. Quillpath can pass plain TCP because its sender copies nothing. [The journal](../kv-transfer.md) has the roofline.

## On 32 cores

With more cores LMCache's single client gains more than Quillpath's, which uses eight links at most. These are GB/s with blocks of 2.9 MB, as medians of three runs on
an otherwise idle virtual machine with slower cores. They were last measured at commit e3956f1, before [writes became faster](../kv-transfer.md#what-each-change-gained).

| Contestant | Write, 1 client | Read, 1 client | Write, 8 clients | Read, 8 clients |
|---|--:|--:|--:|--:|
| Quillpath | 7.5 | 12.1 | 10.8 | 24.3 |
| LMCache, 32 Redis servers | 15.2 | 10.8 | 15.5 | 12.7 |
| LMCache, one Redis server with its defaults | 2.1 | 3.2 | 2.1 | 1.5 |
| Mooncake, 32 nodes | 2.1 | 3.9 | 10.0 | 14.1 |
| TCP | 9.2 | 9.8 | 18.1 | 19.1 |
| **Over the best peer** | **0.49** | **1.12** | **0.70** | **1.72** |

One run of that commit on the first machine's 32 cores gave ratios of 0.47, 1.40, 1.05 and 2.42.
