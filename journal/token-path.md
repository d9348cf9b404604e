# A token's path through a router

A stream's task no longer runs for each batch: see [taps.md](taps.md).

**The problem.** With chats that stream 200 tokens at 50 a second, four fifths of a router's CPU went to tokens, and eight cores carried only six times what one did. Every batch of tokens passed a private executor's one queue, made and dropped a timer under the runtime's one lock, crossed a channel, rebuilt a future of several kilobytes, and took a system call of its own, even over HTTP/2.

Figures are CPU-µs for a whole chat of 130 KB, from `bench/run tokens` without link-time optimisation. *Quiet* ones are from an idle 32-core AMD EPYC virtual machine. *Busy* ones are single runs beside eight compilers, and only rank designs. [The page of results](results/router.md) has the totals.

## The design

Each core has a thread with a runtime of its own, and a connection or a link stays on one. A link's reader appends tokens to the job's queue. It wakes the stream at once for the first and the last. Otherwise it books the stream for the next *round* of the stream's own thread, which comes every 5 ms. A round wakes one connection's streams, lets that connection write once, looks at the sockets, and goes on to the next.

Rounds also measure how late their thread is. Past 5 ms, a stream is booked for the round after its next batch, which halves the writes. Admission reads the same measure.

## What each change gains

Each was left out alone, by a switch that has since been removed. The first column is two cores of a shared machine at 300 chats a second, three runs in turn. The second is one quiet run of four cores at 400.

| Over HTTP/2 | Median (range) | Quiet |
|---|--:|--:|
| As it is | 1,987 (1,871 to 2,088) | 1,916 |
| One shared runtime | 2,174 (1,749 to 2,271) | 2,121 |
| No rounds | 2,203 (2,172 to 2,360) | 2,223 |
| No gathering of frames | 2,346 (2,074 to 2,490) | |
| Batches of 50 ms, as before, in place of 90 | 2,336 (2,176 to 2,338) | |

The last is paid for in a token's age, which went from 50 to 93 ms at p99. Those four, with one timer for a request, took a busy run from 3,841 to 2,117. One allocation for a stream's state, and none for tokens that cross threads, then gave 1,821. The timer and the reading of long frames to their ends were not timed alone.

## The roofline

A chat has 45 batches. The floors are those of a prototype with hand-made frames and no accounts: 0.3 µs of user time a token, and 10 µs or so for a write to a socket.

| µs a chat | Floor | Measured, quiet, at a fifth of four cores |
|---|--:|--:|
| Tokens over HTTP/2: formatting, and one write for 14 batches | 100 | 680 (1,916, less 1,234 for the same chat with one token) |
| HTTP/1.1 adds a write for every batch | 450 | 480 |

The profile of what is left is flat. Its top lines are the first touches of a stream's allocations: the body's state, the job's queue, `h2`'s stream, the task's header and the format. A stream runs every 90 ms, so each of those has left the cache. Going further means one array of small records for each connection, with HTTP/2 frames of our own. The request is now the larger part of a chat, so we stopped.

## Options that lost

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

## Sixteen cores

Three runs gave 4,400, 5,100 and 7,800 chats a second, the last against 1,031 on one core. The router used only 5.7, 7.6 and 11.2 cores, at 1,300 to 1,490 µs a chat against 968. So something other than its CPU held it back, and we did not find what. The host withheld 107, 98 and 41 CPU-seconds in those runs, in the order of their results. The router was also still growing by gigabytes, and a virtual machine's first touch of a page is slow. It was [the benchmark's client](many-cores.md#sixteen-cores). Even with all 16 in use, that cost would give only 11 times one core.

## What went wrong on the way

- **We expected locks and the state machine to be the cost.** It was cache misses, and copies of futures: `unfold` moved the whole of a request's driver for every batch. One generator that lives as long as the stream does not.
- **A buffered writer would not have gathered anything.** `h2` flushes after every frame of data. The socket now passes over a flush that directly follows one, and the connection is run once more.
- **Sixteen cores first stopped at 2,900 chats a second, with five in use.** Each HTTP/2 stream took a seat from the limit on connections, which follows the limit on open files. A connection's streams now share one.
- **That run also broke accepted streams, and the old code does the same.** Refused uploads piled up until the router reset them, the client's data for those kept coming, and `h2` closes a connection after 1,024 such errors in its life (`too_many_internal_resets`). An independent test (by a model) found that streams past the limit of 256, and bodies of the wrong length, count too, so one tenant could in time end any gateway's connection. The count exists because `h2` queues resets without bound for a client that reads none. A higher one would only put the break off, and a `GOAWAY` before it would cost Python's clients their answers. So the count is off, and a connection that may owe over 1,024 replies is not read until all has been written.
- **An engine's stream kept three times its body's size.** It now keeps nothing once it has begun, or one body and the blocks' keys if it can move.
