# Fewer wake-ups for a chat, and cheaper lookups

**The problem.** After [taps](taps.md), a chat still cost a router 0.81 of c50942ea's CPU over HTTP/1.1 and 0.66 over HTTP/2, against targets of 0.7 and 0.5. **Both are still missed.**

## Where it goes

These are profiles of c23b8d98, with one thread at 250 chats a second and 15 workers, on a shared AMD EPYC virtual machine that has no counters of cycles.

| Share of the router | HTTP/1.1 | HTTP/2 |
|---|--:|--:|
| Writes, in the kernel | 31% | 10% |
| Tokenising and keying new text | 10% | 11% |
| Parsing, rendering and the memo | 11% | 13% |
| From the link to the outlet | 11% | 12% |
| Routing and the order | 6% | 9% |
| The stream's task, after its first token | 3% | 4% |
| The naps of the thread for clients | 3% | 4% |
| Threads for reports, loads and the index | 8% | 12%, or **20%** with 60 workers |

Each report woke three threads, since they napped only from 240 nodes on. No other avoidable item was over 3%.

## Each change by itself

*Own cores* means four runs on 32 cores, with all builds at once on four cores each, over HTTP/1.1. The host withheld CPU in the last two. *Shared* means builds side by side on the same cores, where wake-ups cost less.
The commit "Time the switches beside another build" has the switches and the script.

| Change | Router's CPU, with over without | Verdict |
|---|---|---|
| Reports are taken every 3 ms from 24 nodes on, and the index is written every 24 ms | Own cores: 1.07, 0.95, 0.92, 0.89. Shared: 0.97, 0.97 | Kept. Wake-ups fell from 13.5 to 7 a chat |
| The same at 5 and 40 ms | Own cores: 1.04, 0.93, 0.92, 0.85 | Too little for the delay to urgent reports |
| A busy thread's beat is 4 ms, in place of 2 | Own cores: 1.05, 0.97, 0.98, 0.97. Shared: 0.97, 0.97 | Kept. A first token comes 2 to 3 ms later |
| Huge pages from 2,000 batches a second, in place of 8,000 | Own cores: 1.03, 0.99, 0.95, 0.95. Shared: 0.98, 1.01 | Landed and taken back. While the heap grew, a token's age at p99 was 175 ms against 103 |
| Never giving memory back | Shared, and overloaded: 1.00 | No |
| The check of a converted chat searches only texts that can hold reasoning, and marks once | Messages, shared: 0.91, 0.91, 0.94 | Kept. It had searched every text backwards, twice, and then ignored the result |
| TLS is read 16 KiB at a time, in place of the library's 4 | Shared: 0.99, 0.97, 0.96 | Kept. It includes a shortcut for writes of one slice |
| A lookup is written at once, and read by a thread for clients | Eight nearly idle routers, shared: 0.98, 0.95, 0.97 | Kept. That is about 125 µs and three wake-ups a chat |

The first run on own cores is above 1 for every change, so its baseline was probably lucky. The longer beat and the longer nap of the index have run at full size only [together with other changes](restarting-all.md#the-start-the-load-and-the-stall-again).

## Lookups and packets at full size

| Idea | Verdict |
|---|---|
| Send a turn to the worker of its last one, without asking | No. That is credit older than five seconds, as a person's turns are further apart than that |
| Use an answer for other prompts with the same opening | No. It cannot show the deeper blocks, which must be credited |
| Merge questions | No gain. A router asks each peer about 36 times a second |
| Ask a peer last while it owes an answer of over 50 ms | Built. A stalled peer used to delay its questions for a whole second, and now does for 50 ms |

By arithmetic, lookups are only 3 or 4 of a chat's 53 packets, and about 34 are batches on job links with their acknowledgements. There are 76,800 links with two streams each, so few batches share a packet, and 100 ms is longer than Linux delays an acknowledgement.
Only fewer busy links would cure that: affinity by repository, fewer routers, or one link for each host. None has been tried there.

## Not built

| | Most that it could save |
|---|--:|
| Loading a stream's queue, tap, format and connection at once, which needs unsafe code | 3% |
| Not waking a stream's task for the timer of silence | 1% |
| No allocation for an update | 0.5% |
| One search of a body for media's ids, in place of several | 2% of a bridge |
| Reading a young answer's events in batches | A third of a bridge's reads, but short answers would end late |

The rest of a bridge's profile is flat, and so is that of an agent's turn of 700 KB.

## What went wrong

- We expected the five misses in a row to be the largest item. They are about 5%.
- The script's time limit cut off its runs over HTTP/2. It kept one step over HTTP/1.1 from each run, and did not record whether that was the warm-up.
- A profiler attached to one side of a comparison made that side look 18% worse.
