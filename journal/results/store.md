# The store's speed for stand-ins' blocks

    bench/run store [--quick]

This drives one real store of 10 million blocks over loopback TCP, and checks every record that comes back. A write averages 28 blocks.

Each figure is from one run on a 32-core AMD EPYC virtual machine with ext4, which was **busy with other work** at a load of about 30.
Trust the byte counts more than the times. The disk is virtual, so the host may have cached the cold reads. No read or write was dropped.
The memory was last measured at commit bb5a480, and the other figures date from 6b42e9f.

| Phase | Measure | Light profile (80-byte records) | Full profile (272-byte records) |
|---|---|--:|--:|
| Writing as fast as the disk allows | Million blocks/s | 4.85 | 2.39 |
| 5,000 misses, 5,000 writes and 100 reads of 30 chunks, each second | Cores | 0.34 | 0.29 |
| | A miss at p50, µs | 85 | 36 |
| Reading from the page cache | CPU µs a block | 0.08 | 0.11 |
| Reading with the page cache dropped | Million blocks/s | 3.32 | 1.64 |
| | CPU µs a block | 0.59 | 0.72 |
| | 30 chunks at p99, ms | 3 | 10 |
| Writing while blocks are evicted out of order | Bytes written for each block | 103 | 339 |
| Restarting after SIGKILL | Time, ms | 404 | 297 |
| | Memory, bytes a block, with `--quick` (3 million blocks) | 9 | 8 |

## A store joins and another leaves

Eight light workers and two stores ran `quillpath load --workload working-set --rate 24` for 50 s. A third store joined, and one of the first
two then got SIGTERM. No request was refused. Workers computed 1.29 tokens for each never-seen token, against 1.32 in a run with no change of stores.

## How large a store agents need

Recorded Claude Code conversations (from callanjfox/kv-cache-tester, Apache-2.0) were replayed through the store's catalog alone, as six
hours of load on two workers. The table gives the extra compute in the last three hours, against a store that holds everything.

| Store, as a multiple of fast memory | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|
| 240 sessions a worker | 85% | 21% | 6% | 2% | 0% |
| 500 sessions a worker | 305% | 86% | 22% | 6% | 2% |

These runs evicted by age alone. With tenants of uneven sizes, [keeping each one's share](../../docs/store.md#what-is-evicted) added at most 3 percentage points.
