# A token's path through a router

There have been two designs. [The first](#the-first-design-rounds) woke each stream's task for each batch, in rounds. Now the reader of a worker's link writes a batch itself.

## The problem

At c50942ea a streamed chat cost a router 2,240 µs, against 550 for bare sockets. Tokens took 22% of that before they reached a socket, and their writes 20%.
Each batch woke a task, which ran the request's state machine, the format and the connection, all from memory that had left the caches 90 ms before.

A router also asked for batches only once it had 256 streams. So [adding routers switched batching off](fleet-links.md#the-causes), and with 24 of them workers sent three times the updates.

## Always in batches

| Option | Verdict |
|---|---|
| Count a router's streams times the routers | It worked in the trial of the links, but it is a second guess on top of the first |
| Let the worker decide by its own streams | It has 2.5 of them in the fleet that sank, as it may in a small one |
| No threshold | Chosen. Nothing is inferred, and a lone stream behaves as it will at full load |

The price is that a lone client gets ten writes a second, and not fifty. An engine's answer that lasts over 0.4 s, or one that a stop string ends, may also end up to a batch later. `--token-batch-ms 0` is there for those who time the gaps between tokens.

## The design

Three parts meet at the job's inbox, and none knows the others' insides.

| Part | Is | Open while |
|---|---|---|
| An *outlet* | A way for any thread to add bytes to one response: all, or none | The body waits, nothing of it is unwritten, and the windows have room |
| A *tap* | The stream's own format, stop strings and accounts, behind a lock | The stream's task waits for a piece |
| A *bypass* | What the state machine would have noted: counts, times and the trail | One worker is in the middle of the answer, and no news is unread |

The reader has the tap write a batch into a buffer that is still warm, and sends that through the outlet. If any of the three declines, the update or the bytes wait for the task, as all did before.
So slow readers, short writes, flow control, moves and endings need no second implementation. The task runs for the first tokens, the last, and every 2 s to see whether its worker is silent.
It first catches up with the bypass. A seeded test holds that to the state that a step for each update leaves.

A thread that is late keeps every second batch for the next, as rounds did. Batches that come on each other's heels, as after a pause, also share a write.
In a fleet of cells, a stream whose home is its first router's cell has an outlet too, which notes the last piece in case the stream has to move.

| Other option | Why not |
|---|---|
| The trial's: the reader fills a mould of the event, and the task goes over the tokens again later | Formatting would exist twice, accounts would run late, and stop strings and translated engines would be left out |
| The reader polls the whole body in place | It saves only the wake-up, and keeps the cold state machine and every layer of futures. Not built |
| One event for a stand-in's batch | Built, in 03ceab95. It saved a router 0.7% (0 to 2%). The manual promises an event for each token, Responses number their events by it, and engines' events would stay as they are |
| Keep the old way past hyper, for streams without a tap | It has to hold a chunk back to see whether it is the last, and the outlet could overtake that. Without it such streams cost 6% more (4 to 9%), which is now only those that visit another cell |
| Batches of six tokens, sent as the sixth is made, at the same age | Worked out only. It saves 7 writes to the client. But a worker's streams then fall into four phases, which adds 10 writes on links at 24 routers |

## What each change gains

*Quiet* figures are from [the benchmark's runs](../docs/benchmarks/tokens.md), in turn. *Shared* ones ran side by side on the same four cores of a busy Xeon, with one router at 150 to 170 chats a second. The commit 03ceab95 has the switches, and the script.
Time ran out in the third quiet round of HTTP/1.1, after c50942ea had taken 2,210 µs and the build without taps 2,173, and before that of affinity.

| Change, by itself | Router's CPU, with over without | Method |
|---|--:|---|
| The tap, against the first design, HTTP/1.1 | 0.89 (0.88 to 0.93) | Shared, three runs |
| The tap, against a task and hyper for each batch | 0.80 (0.79, 0.81) | Quiet, two runs |
| The same over HTTP/2 | 0.89 (0.86 to 0.89) | Shared, three runs, with late threads |
| Batches of 100 ms, in place of 90 | 0.975 (0.97 to 1.00) | Shared, four runs |
| Whole answers are batched at all | 0.54 (0.53 to 0.59) | Quiet, against c50942ea, so with the work on requests |
| A stand-in's whole answer with no stop string comes twice a second | 0.80 (0.69 to 0.85) | Quiet, three runs |
| A translated engine's chunks are compared with a mould | 0.99 (0.75 to 0.99) | Quiet, within the noise. In two profiles parsing went from about 200 µs to 100 |
| A format's constant text, and the socket's number, lie beside their owners | Not timed alone | In a profile those misses were 2% |

The threshold had counted only streams, so a router of whole answers had never batched. We found that by timing them, and had not looked for it.

In the bridge, fitting a request to its window parsed and searched the whole body on another thread, which was 10% of its profile. It now sets the messages aside, for 2%. That code is newer than c50942ea, so against that release the bridge has gained nothing measurable.
All of a host's bridges also sent their batches at the same moments of its clock. Each now has a phase of its own. With that and the tap, a token's age over HTTP/1.1 is 99 to 101 ms, against 109 to 114, although batches are longer.

**All three targets are missed in these builds:** 0.85 for 0.7, 0.71 for 0.5, and 0.48 to 0.55 of SMG's for 0.4. They had no profile, which gained 10% in the trials, and were made before threads began to nap.

## What is left

This is a shared core's profile over HTTP/1.1, scaled to the quiet 1,740 µs. A chat has 41 writes.

| | µs | Floor | What stands between |
|---|--:|--:|---|
| Writes to the client, in the kernel | 260 | 260 | Nothing, at this age. They and their acknowledgements are about 80 of a chat's packets, which only HTTP/2 removes |
| From the link to the outlet, in user space | 165 | 30 | Five cache misses in a row: the job's entry, its queue, the tap, the format and the connection. Loading the next stream's during this one's write would hide them |
| Reading and decoding the link | 60 | 20 | An allocation for each update |
| The task's other runs, hyper, and the head | 220 | 60 | Two of its runs are only for the timer of silence |
| Routing, and the order | 150 | 60 | Each candidate's load is a miss |
| Reading, parsing and tokenising the request | 510 | | |
| Reports, the index, sleeping and the rest | 375 | | At 250 chats a second, a router's fixed work is a large part |

Only the first floor is measured. The others are estimates. So the outward half could give about 400 µs more, in four pieces of 2 to 9% each, and the target of 0.7 needs most of them or the profile.

A bridge's profile is flat, and a third of it is the kernel.

| Share of a bridge | | Why it stays |
|--:|---|---|
| 25% | Waking, timers, and reads for single events and for the prompt's ids | A socket is not quiet in an answer's first 0.4 s, which is a third of its reads. Otherwise short answers would end up to 100 ms late |
| 10% | One read for each stream and batch | An engine gives each stream a socket |
| 11% | Comparing events, the trail and the link's frames | |
| 6% | The first event, with 190 KB of ids | Moving a stream needs them |
| 22% | The request: receiving, rewriting and sending it | |

The mock engines render no chats. With an engine that does, a bridge also marks and has it render each converted request, and the marking alone took about a fifth of a refused request's profile. We did not time that further.

## What went wrong

- **The outlet never opened, and every end-to-end test passed.** hyper asks a body once more after it has flushed, which closed the outlet again. Streams fell back to their tasks, and the first timing was 6% *worse*. A unit test caught it. Routers now count `direct_writes`, and the tests assert that it rises.
- **The first catch-up gave a request too much time.** It credited an engine's report at the time of the last update, and not at its own. The seeded test found that with its first seed.
- **The benchmark of bridges had been refusing every chat,** since engines came to need an owner, and still printed a table. It now fails if it answers none.
- **In the quiet runs its client counted every answer over HTTP/2 as refused,** though all their tokens came, because it knew only one spelling of the status. Those runs' figures come from the tokens, but their text went unchecked. It knows both now.

## The first design: rounds

**The problem.** With chats that stream 200 tokens at 50 a second, four fifths of a router's CPU went to tokens, and eight cores carried only six times what one did. Every batch of tokens passed a private executor's one queue, made and dropped a timer under the runtime's one lock, crossed a channel, rebuilt a future of several kilobytes, and took a system call of its own, even over HTTP/2.

Figures are CPU-µs for a whole chat of 130 KB, from `bench/run tokens` without link-time optimisation. *Quiet* ones are from an idle 32-core AMD EPYC virtual machine. *Busy* ones are single runs beside eight compilers, and only rank designs.

### The design

Each core has a thread with a runtime of its own, and a connection or a link stays on one. A link's reader appends tokens to the job's queue. It wakes the stream at once for the first and the last. Otherwise it books the stream for the next *round* of the stream's own thread, which comes every 5 ms. A round wakes one connection's streams, lets that connection write once, looks at the sockets, and goes on to the next.

Rounds also measure how late their thread is. Past 5 ms, a stream is booked for the round after its next batch, which halves the writes. Admission reads the same measure.

### What each change gains

Each was left out alone, by a switch that has since been removed. The first column is two cores of a shared machine at 300 chats a second, three runs in turn. The second is one quiet run of four cores at 400.

| Over HTTP/2 | Median (range) | Quiet |
|---|--:|--:|
| As it is | 1,987 (1,871 to 2,088) | 1,916 |
| One shared runtime | 2,174 (1,749 to 2,271) | 2,121 |
| No rounds | 2,203 (2,172 to 2,360) | 2,223 |
| No gathering of frames | 2,346 (2,074 to 2,490) | |
| Batches of 50 ms, as before, in place of 90 | 2,336 (2,176 to 2,338) | |

The last is paid for in a token's age, which went from 50 to 93 ms at p99. Those four, with one timer for a request, took a busy run from 3,841 to 2,117. One allocation for a stream's state, and none for tokens that cross threads, then gave 1,821. The timer and the reading of long frames to their ends were not timed alone.

### The roofline

A chat has 45 batches. The floors are those of a prototype with hand-made frames and no accounts: 0.3 µs of user time a token, and 10 µs or so for a write to a socket.

| µs a chat | Floor | Measured, quiet, at a fifth of four cores |
|---|--:|--:|
| Tokens over HTTP/2: formatting, and one write for 14 batches | 100 | 680 (1,916, less 1,234 for the same chat with one token) |
| HTTP/1.1 adds a write for every batch | 450 | 480 |

The profile of what is left is flat. Its top lines are the first touches of a stream's allocations: the body's state, the job's queue, `h2`'s stream, the task's header and the format. A stream runs every 90 ms, so each of those has left the cache. Going further means one array of small records for each connection, with HTTP/2 frames of our own. The request is now the larger part of a chat, so we stopped.

### Options that lost

| Option | Outcome |
|---|---|
| One shared runtime, with the same rounds | In the table above. On one full core it answered 582 chats a second against 880. Its connections had to yield before each turn, or they wrote after every stream. Removed by "Remove the shared runtime and the switches for timing" |
| Huge pages | 1,741 against 1,916 in one quiet run, but first tokens took 6.7 ms at p99 against 4.1, and a stream a third more memory |
| Never giving freed memory back | 1,798 in that run. An idle router would keep its last burst's memory |
| Waking a whole round at once | 1,936, with first tokens at 2.0 and 4.6 ms against 1.9 and 4.1. That is within the noise. Slices stay because they bound a first token's wait on a fuller thread |
| Threads that nap, or a timer on each connection's writes | Not built. Both would delay first tokens, which rounds do not |
| Asking workers for longer batches when short of CPU | Not built. A job's interval is fixed, so relief would take an answer's length, and one bad moment would age a long answer to its end |
| Relayed events that skip the state machine | Not built. `Request::step` and what it calls are under 3% of the profile, and moving a stream needs them |
| The router holds an engine's events | Deleted. Bridges batch, which saves the link's packets too |
| Filling few threads first | Not built for clients. A chat costs 1,135 µs on one full core and 1,916 on four that are mostly asleep, so it would pay at light load. But a pool of connections that opened while the router was idle would stay on one thread |

Nothing steals work now, so a gateway's one connection could fill its thread while others idle. A new HTTP/2 stream therefore goes to another thread when its own is late. The private executor had given no fairness between tenants, only a strict order, which each thread's queue keeps.

### Sixteen cores

Three runs gave 4,400, 5,100 and 7,800 chats a second, the last against 1,031 on one core. The router used only 5.7, 7.6 and 11.2 cores, at 1,300 to 1,490 µs a chat against 968. So something other than its CPU held it back, and we did not find what. The host withheld 107, 98 and 41 CPU-seconds in those runs, in the order of their results. The router was also still growing by gigabytes, and a virtual machine's first touch of a page is slow. It was [the benchmark's client](many-cores.md#sixteen-cores). Even with all 16 in use, that cost would give only 11 times one core.

### What went wrong on the way

- **We expected locks and the state machine to be the cost.** It was cache misses, and copies of futures: `unfold` moved the whole of a request's driver for every batch. One generator that lives as long as the stream does not.
- **A buffered writer would not have gathered anything.** `h2` flushes after every frame of data. The socket now passes over a flush that directly follows one, and the connection is run once more.
- **Sixteen cores first stopped at 2,900 chats a second, with five in use.** Each HTTP/2 stream took a seat from the limit on connections, which follows the limit on open files. A connection's streams now share one.
- **That run also broke accepted streams, and the old code does the same.** Refused uploads piled up until the router reset them, the client's data for those kept coming, and `h2` closes a connection after 1,024 such errors in its life (`too_many_internal_resets`). An independent test (by a model) found that streams past the limit of 256, and bodies of the wrong length, count too, so one tenant could in time end any gateway's connection. The count exists because `h2` queues resets without bound for a client that reads none. A higher one would only put the break off, and a `GOAWAY` before it would cost Python's clients their answers. So the count is off, and a connection that may owe over 1,024 replies is not read until all has been written.
- **An engine's stream kept three times its body's size.** It now keeps nothing once it has begun, or one body and the blocks' keys if it can move.
