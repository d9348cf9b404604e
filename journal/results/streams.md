# Streams benchmark

    bench/run streams [--quick] [--only steady decisions overload turnovers bystander partitions]

This feeds one real router over loopback TCP. Ten feeder processes play 2,400 workers of 200,000 blocks,
through the same uplink code as a worker, with the `fleet` history of the [index benchmark](../../docs/benchmarks/index.md). An
eleventh plays 8 stores that hold four times as many blocks. A worker stores and evicts 5,000 blocks a second,
and its load changes with every report. Stores take in and drop a block for each one that a worker evicts.

The figures are of commit 674b11b or earlier, on 32-core AMD EPYC virtual machines. Nodes then reported every 50 ms.
They now report every 250 ms at this size, or every 500 ms while they have time to spare, so events arrive that much later.
2,400 real workers' streams cost a router [a quarter to a half of a core with a divided index](scale.md#costs).

## Cost

The median of three `--quick` runs on an idle machine, at 12 million updates a second.

| | Measured | Target |
|---|--:|--:|
| Router CPU, cores | 1.09 | 1 |
| Resident memory, GB | 1.6 | 6 |
| From a router's start until all 2,408 streams are credited, s | 5.4 | 10 |
| A route decision, p50 and p99, µs | 13, 50 | |
| Its p99 from when it was due, over that with no events | **2.6** | 1.5 |

CPU follows the number of reports far more than the events in them. Most of a late decision's time is the wait for a processor.

## Growth

One `--quick --only steady --workers N` run each on 8 shared cores, at 5,000 updates a second for each worker.

| Workers | Router CPU, cores | Memory, GB | Restart, s |
|---|---|---|---|
| 240 | 0.17 | 0.22 | 1.0 |
| 1,000 | 0.35 | 0.65 | 1.2 |
| 2,400 | 0.69 | 1.64 | 3.0 |
| 9,600 | 1.27 | 5.98 | 18.0 |

## Twelve routers

`--only partitions` feeds twelve routers, first with [the index divided](../../docs/architecture.md#the-index-in-a-large-fleet) and then with all of it in each.
It runs only when it is named, and sends no requests, so it leaves out the cost of asking. This is one `--quick --workers 480 --shape many-tenants` run on a busy machine.

| | Divided | Whole |
|---|--:|--:|
| All routers' CPU, cores | 2.6 | 3.0 |
| Traffic between nodes, MB/s | 38 | 92 |
| A router's mean resident memory, GB | 0.41 | 0.80 |

## Overload

Ranges of two `--quick` runs at 24M updates/s. *Stalest* is the longest that an evicted block kept its credit. Today's longer reports add up to 0.45 s.

| | Streams with credit | Fast blocks indexed | Snapshots in 16 s | Stalest | Peak memory |
|---|---|---|---|---|---|
| Applying events gets a tenth of a core | 1,090 to 1,100 of 2,408 | 480M | 722 to 969 | 1.4 to 1.5 s | 1.9 GB |
| `--index-memory-mib` is half of what is needed (0.68 GB) | 2,408 | 292M to 298M | 0 to 1 | 0.06 s | 1.0 GB |

All streams had credit again within 1 s after indexing got its CPU back. At the memory limit, stores' chunks give way
to workers' fast memory, down to between an eighth and a quarter of the limit.

## Memory over time

With prompts that share nothing and never repeat, which is the worst case, resident memory peaks at 6.2 GB in the
first turnover of all 480M blocks. It then stays at 4.4 GB through nine more.
