# What a token costs a bridge

## The problem

In front of engines, a router and its bridges together cost more CPU than SMG, and the aim is half of it. For each event a bridge woke, read its
socket, passed a chunk between two tasks, took two locks and wrote to its link. [Moving streams](moving-streams.md) adds to that: an id in each event,
and a first event with all of the prompt's ids, which is 190 KB for 31,000 tokens.

The floor for a chat of 200 tokens in batches of 90 ms is 45 reads, a share of 45 writes, one scan of 50 KB of events, and
copying the body twice and the ids once. That is an estimated 0.3 to 0.4 ms.

## What was built

- Each event is read once into borrowed fields, which serve the trail, the hiding of ids and the watch for aborts.
- Events leave in batches, at the same moments for all streams, as do reports of progress. The first token leaves at once.
- A batched stream's socket is kept quiet with `SO_RCVLOWAT`, and read once a batch. A close still wakes it at once. Sleeping between reads would not do, since
  each packet wakes the runtime whether or not a task waits. This can put an answer's end off by one batch, so it is not done in an answer's first 0.4 s, or while a job waits for a seat.
- The chunks of one read are merged before hyper sees them, so they change tasks once.

## Figures

`bench/run tokens`, with 24 bridges of 20 streams each on three cores, without link-time optimisation. The machine had twice as many
busy threads as cores, so all costs are several times a quiet one's, and only ratios count. Its engines give ids when asked. CPU-µs a chat, in three alternating runs:

| | Router | Bridges | Both, over SMG's | First token at p50, ms | Age at p99, ms |
|---|--:|--:|--:|--:|--:|
| 15cc9adc, which moves nothing | 3,560 to 4,194 | 7,546 to 8,629 | 1.51 | 16 to 19 | 50 to 51 |
| With all of these, and the router's own changes | 2,461 to 3,057 | 5,048 to 6,309 | 1.12 | 16 to 19 | 98 to 106 |
| SMG, on a nearly full core | 7,874 to 8,039 | | 1 | 24 to 28 | 69 to 155 |

Each step, in one earlier run, so within a noise of about 15%:

| | Bridges |
|---|--:|
| 15cc9adc | 10,207 |
| Ids, batches and quiet sockets | 10,186 |
| Also merged chunks, aligned reports, and two savings for each request: one pass over the body, and dating served blocks by extent | 7,507 |
| The same without quiet sockets, and so without merging | 9,896 |

Batches alone were expected to give most of the gain, and did not: with the ids, nothing was won until reads and hand-overs were batched too.
The ids' own cost was not measured apart, in the bridge or the engine.

**The aim is missed.** The last profile is flat: 25% in the kernel, 11% in `memmove`, and most of the rest in the first touch of a task's or a socket's memory.
The next things to try are to read a response's socket in the job's own task, to keep one timer for all streams, and to hash the prompt's ids as they arrive.

## Memory

A movable stream costs its router the body, 4 bytes a token and about 140 bytes. Its bridge keeps 4 bytes a token too. Neither keeps the prompt's ids.
