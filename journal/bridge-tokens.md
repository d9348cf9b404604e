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

That missed the aim, and its profile was flat: 25% in the kernel, 11% in `memmove`, and most of the rest in the first touch of a task's or a socket's memory.

## A client of our own, and moulds

- The crate `caller` reads a response in its job's task, and takes the chunks' framing out in place. That removes hyper's task, its channel and its buffer, and the merging of chunks.
- An event that has been parsed leaves a *mould*: its bytes but for one string and one list of ids. Later events that fit it are compared and copied. Any other is parsed, and leaves the next.
  A seeded test compares the two ways. Streams that have moved, that carry counts or probabilities, or whose calls or stops are watched, are always parsed.

The first moulds gave a client that had asked for ids those of the moulded event. The end-to-end tests showed that before it landed.

CPU-µs a chat over HTTP/2 on an idle machine, at 400 a second, as the range of three runs. SMG took 6,300 to 7,800. The last three rows were timed in turn, and had that day's other work on routers. The others are from separate runs.

| | Router | Bridges | KB a stream | Verdict |
|---|--:|--:|--:|---|
| Before, in one run | 1,860 | 3,790 | 242 | |
| Both of these, which were not timed apart, and shared keys | 1,560 to 1,700 | 2,380 to 2,480 | 196 to 200 | Kept |
| The same with huge pages in the router, and stacks of small freed blocks | 1,380 to 1,530 | 2,160 to 2,280 | 227 to 240 | |
| Also the body in pieces, and `Connection: close` | 1,580 to 1,650 | 2,240 to 2,380 | 170 to 186 | Only the pieces are kept |
| Also stacks of freed blocks of up to 256 KB | 1,490 to 1,560 | 2,060 to 2,220 | 183 to 195 | Not kept, as it needs an unsafe allocator of our own |

With what was kept, and room made once for a link's long messages, a router took 1,540 to 1,700 and its bridges 2,370 to 2,550, so the last gained nothing measurable. That is 0.55 of SMG's, or 0.60 over HTTP/1.1, at an age of 96 and 102 ms. A stream took 169 KB, or 248.

**A wrong guess.** A third of a stream's reads fall in its first 0.4 s. If the engine closes the connection at the end, that wakes a quiet socket, so it can be quiet from the first token. But a new connection for each stream cost all that this saved.
It might still pay on full engines, whose sockets are never quiet. "Keep an engine's connections open after batched streams again" removed it.

**What is left.** On a busy machine the kernel is 45% of a bridge: reads and the acknowledgements that they send 23%, waking 9% and writes 5%. Events are 5%, and copies 6%.
So the floor above was too low. A read of a socket that has left the caches costs about 8 µs, and the kernel's share alone is about 1 ms a chat.

## Memory

A movable stream costs its router the body, 4 bytes a token and about 140 bytes. Its bridge keeps the body and 4 bytes a token too. Neither keeps the prompt's ids.

With a body of 1 KB a stream takes 20 KB, so two other things made up 242 KB with one of 131:

- Its keys were about 42 KB. It now holds the memo's pages, which have them, and joins those again only to move.
- The allocator gave the body a block of 164 KB. Copying it into pieces of 16 KiB costs about 100 µs, nearly all in touching cold memory.
