# The slowest 1% of a router's requests

At half load p99 was 3.5 to 17 ms, against a median under 1. We suspected the memo's locks, the routing lock,
the queues for threads, and tokenisers that did not yield. A build that yielded after each page (9bbd8c7)
was no better, and the tail was there with no cold prompt at all.

## Finding it

Averages could not show it. So the client logged when each slow request was due, `perf record -k mono -C`
sampled all eight cores at 8 kHz, and we read what each core did during each of the worst stalls.

| In a stall | Cause |
|---|---|
| Router threads in `init_pages_in_batches` for up to 14 ms | The first touch of a huge page, as the memo and index grew. In a virtual machine the host must then find 512 pages |
| One router thread busy for 4 to 7 ms, and three cores idle | The kernel had woken a second thread on the first one's core. Tokio wakes no third while that one counts as searching, and nobody polls the sockets |

No stall that we read was in a lock. We also took work out of the benchmark's workers, which share a process
and hashed one's cold prompt while others had answers to send (7d1e59e). That alone did not remove the tail.

## Options

Four runs of 3 s each, at 9,500 requests a second on four cores, with the machine's other cores busy.

| Whole round trip, ms | p99 | p99.9 | CPU-ms |
|---|--:|--:|--:|
| As it was | 0.9 to 2.5 | 2.6 to 9.7 | 0.196 |
| No huge pages | 0.7 to 1.4 | 1.6 to 4.4 | 0.203 |
| No huge pages, and a 0.1 ms scheduler slice | 0.7 to 1.0 | 1.4 to 4.6 | 0.208 |
| Each thread tied to a core | 0.6 to 0.9 | 0.9 to 10.4 | 0.197 |
| **No huge pages, and tied** | 0.6 to 0.7 | 0.9 to 1.8 | 0.201 |

Telling mimalloc never to return memory changed nothing, since the faults came from growth. A runtime for each
core was not built: threads stacked on one core would wait just the same, and a request would still cross
threads to reach its worker's link.

Tying has a price. Beside two busy loops on the router's cores, p99 was 7.4 ms tied and 0.9 free. So it was
first a flag (c5ff5ea). Then a machine that ran nothing else showed that the default had gained nothing
there: 3.5 to 5.3 ms free, and 1.3 to 1.6 tied, with 1.1 for no router at all. This kernel packs tasks onto few
cores, the more so when it is idle. The router now reads `/proc/stat` twice a second, and ties its threads
only while other processes leave its cores alone (b681156). A newcomer meets tied threads for up to a second.
We have not measured a kernel that does not pack.

## Cold prompts

A tokenising thread has to share a core with an I/O thread, and the scheduler then lets it run for a slice.
A lower priority would starve it on a busy machine. But the memo already works a page at a time, so new text
is now tokenised on the I/O threads, about 0.2 ms at a go, with the sockets served in between. It can also use
every core when there is nothing else to do. Text with no cuts still goes to another thread.

| Beside 20 cold prompts a second of 261,000 tokens, two runs | p99, ms |
|---|--:|
| Threads of their own (18e1c7e) | 3.6, 18.3 |
| In steps | 1.3, 1.6 |
| In steps, and tied | 0.7, 0.8 |

On a machine of half the speed that ran nothing else, 20 cold prompts a second still take p99 from 1.5 ms to 2.5
(7.4 at 18e1c7e). We found that too late to work on. Steps are sized in bytes, so they last twice as long there.
A limit in time is the first thing to try, but we have not profiled it.

## Fewer threads than cores

Under a container's quota a router has four threads and sees every core of the host, so it never tied them.
We guessed that with so many idle cores it had no need to, and on a busy machine that was so. An idle one
showed otherwise. Each thread now gets every fourth core, so two can never stack, and each can still step
aside (da54d7e). The affinities here were set from outside, turn by turn, on one running router.

| p99 of a round trip at half load, ms | Free | Cores dealt out |
|---|--:|--:|
| Idle machine, 4 threads on 16 cores, nine runs | 1.6 to 3.6 | 1.2 to 1.6 |
| Idle machine, 4 threads on 4 cores, nine runs | 2.9 to 8.3 | 1.2 to 1.7 |
| Busy machine, 4 threads on 8 cores, three runs | 0.61 to 0.68 | 0.58 to 0.70 |
| The same, beside three busy loops | 0.59 to 1.03 | 0.61 to 0.66 |
| 2 threads on 8 cores, beside three busy loops | 0.69 to 1.04 | 0.90 to 1.00 |

The idle machine was half as fast, and took 0.9 to 2.9 ms with no router. The limit of half the spare cores is
a guess from the last two rows. We did not find where dealing starts to hurt.

The first run of the day read 2.6 ms, and a later one 98 ms. During the second, the threads had been freed, and
just after it a compiler was found on two of the router's four cores. Half load on four cores is overload on two.

## Tying is gone

At 2,400 real workers, routers on eight cores did the same with tied threads as with free ones, so the code went
(eabe1f5). The gain above was on an idle machine, and is given up: a few milliseconds at p99, before a first token that
takes tens of them.
