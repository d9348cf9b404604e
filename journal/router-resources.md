# What runs out in a router, and whose it is

Figures are from a shared 32-core machine with a load average of 30 to 60, for a router with two I/O threads.
`bench/run api --only flood` repeats the floods.

## How we knew

With 1,400 idle connections under `ulimit -n 1024`, requests and `/live` hung. Thirty-two long answers with stop
lists delayed another tenant by 2 s. And with `--request-mib 256`, 1,000 unread streams of 131,072 tokens were all
accepted, and took 627 MB in the router and 3,860 MB in the kernel.

## Connections

| Option | Why not |
|---|---|
| Lower the limit to fit `ulimit -n`, and answer 429 past it | It saves `/live`, but a connection has no owner until its first request, so anyone could still get everyone refused |
| A limit for each address | Every client of a gateway has one address |
| A short timeout for the first request | It only sets the rate that a flood needs |
| Close the oldest idle connection | A flood of new ones closes a quiet tenant's pool, and a request may be on its way over it |

We close the oldest idle connections of whoever has the most, with all that have shown no key as one owner. A
connection with a request in flight is never closed, and those are limited for each tenant, so some can always
be closed. One that is under 100 ms old is waited for, because its request may not have been read yet. A flood can so
slow accepting to ten times the unclaimed connections a second, which matters only at limits of a few hundred.

The table is scanned when it is full and a thirty-second is closed at once. An ordered list would have needed a shared
lock twice in every request. The admin port uses the same code: probes claim nothing, and other requests at most half.

## Memory

Our wrong guess was that unread answers pile up in the router. Most were in the kernel, which takes up to 4 MB for each
socket and charges it to the container. `TCP_NOTSENT_LOWAT` limits that without limiting the bytes in flight, as a small
`SO_SNDBUF` would. An unstreamed answer also ceased to be counted once it was handed to hyper, so it is now
handed over in slices, by a body that holds its reservation.

| 1,000 unread answers, `--request-mib 256` | Accepted | Router, MB | Kernel's send queues, MB |
|---|--:|--:|--:|
| 674b11b, whole | 1,000 | 77 | 1,003 |
| 674b11b, streamed | 1,000 | 627 | 3,860 |
| Now, whole | 78 | 163 | 1 |
| Now, streamed | 255 | 208 | 11 |

A stand-in's answer is reserved before it starts, since its size is known and an accepted answer must not fail for
memory. For an engine's stream the worst case is over a megabyte, so its events are charged only once 64 are unread.

Tenants used to share 4,096 slots by a hash of their name. With 2,000 tenants, 39% have a neighbour, whose flood would get them
refused. Each now has an account of its own.

The rule that a tenant may hold seven times what it leaves free stays. Exact equal shares would need accepted answers to be dropped.
Beside a tenant at its limit, another gets 11% of the budget at once, and more as the first one's requests end.

Under `ulimit -v 2097152` on 32 cores, a router failed to start in 16 of 30 tries. glibc reserves 64 MiB for each thread that calls its `malloc`, which raced with
the threads' stacks. mimalloc now serves C code too: none of 30 failed, and an idle router reserves 1.1 GiB.

## CPU

Stop strings were each searched for afresh at every token. A sorted list with the live partial matches looks at each byte once.
We read the API of `aho-corasick` as giving no depth for a state, which holding tokens back needs, and did not try it.

A faster scan alone would not be fair, because the runtime serves tasks in order: 500 busy connections get 500 turns to a quiet tenant's one.
So before each slice of work a task takes one of its tenant's few permits and yields. Permits were first sized by the machine's cores, which
for two threads on 32 cores let 64 through, and gave 19 ms at p50 beside tool histories. They now follow the I/O threads.

| Another tenant's tiny request, p50 / p99 in ms, beside | 674b11b | Now |
|---|--:|--:|
| 32 connections of long answers with 64 stop strings | 2,041 / 2,041 | 0.5 / 4.5 |
| 500 connections of histories with 200 tool calls | 4.8 / 31 | 3.0 / 9.3 |
| 500 connections of 131,072-token streams | 1.0 / 136 | 5.5 / 28 |
| 3,000 unread answers | 1.9 / 64 | 0.3 / 5.4 |

These are single runs of 2 s. The median beside long streams is worse than before. We suspect the smaller socket buffers,
which wake each stream more often, and have not confirmed it.

The threads for long parses had as many turns for one tenant as for all, so one tenant could fill them for seconds. All tenants together
now have twice one tenant's turns.

The reserve of open files has a price: under `ulimit -n 20000` one tenant can keep 12,300 streams open, where it could 19,000.

## HTTP/2 brought its own

A client can stall one stream and go on reading the socket, so each stream's task has a write timeout of its own. Errors belong to no
tenant, so only 16 may wait on a connection. And dropping a refused body resets the stream, which made curl report a framing error in place
of the 413, so the rest is read and discarded as for HTTP/1.1.

## Compressed bodies escaped both bounds

Turns were counted in bytes of output. A deflate stream of empty blocks has none, and miniz builds tables for each, so 64
connections of such bodies delayed another tenant by 8 s. Empty gzip members and zstd frames are the same trick.

| Option | Outcome |
|---|---|
| Refuse a body that is larger than what it expands to | Not built. One long match after each empty block passes it, and a client that flushes often may fail it |
| A turn for so many bytes of input | Not built. A byte costs from nanoseconds to microseconds, so honest bodies would yield a hundred times too often |
| Yield inside the stream that feeds an async decoder | Not built. The decoder hides a `Pending` whenever it has one byte of output |
| Read the whole body, then decode 1 KiB at a time, and give way after 0.2 ms by the clock | Chosen, on zlib-rs. The quiet tenant's slowest request took 24 to 40 ms beside empty blocks, members, frames or one-byte chunks |

Memory was counted correctly, and the process still grew to twice `--request-mib`. A buffer that doubles leaves holes
of every size, and mimalloc keeps freed memory for 4 s. Below, five tenants send 300 bodies at a time to a router with 341 MiB.

| Growth in MiB, one run each | gzip | zstd, 8 MiB windows | Plain, up to 16 MB |
|---|--:|--:|--:|
| Segments of 64 KiB, joined at the end | 385 | 541 | 444 |
| That, and mimalloc gives memory back after 0.1 s | | 468 | 440 |
| That, and it gives memory back at once | | 231 | 243 |
| Segments, and blocks over 512 KiB count twice (chosen) | 371 | 371 | 279 |

We expected a short delay to be enough. Giving memory back at once would make every ordinary request fault its pages in again.

That still passed the limit, by up to 30% with bodies of mixed sizes, and by 35% with text of 320 to 540 kB. The rows below are from a development
build with four threads on a busy machine, one run each, with 300 connections (750 for the last column).

| Growth in MiB | gzip, 16 MB | gzip, mixed sizes | Text | Text, more connections |
|---|--:|--:|--:|--:|
| As above | 382 | 406 | | |
| All that is held briefly counts twice, up to 24 MiB more | 273 | 288 | 403 | 461 |
| That, and busy threads collect their freed memory every 50 ms | | | 381 | 456 |
| That, but in place of collecting, memory is given back at once while over half of the limit is in use (chosen) | | | 253 | 300 |

We first blamed prompts that wait for a worker, and counting those twice changed nothing. Collecting did little either, probably because freed memory
is soon part of a new page that is mostly empty. The price of the chosen way is page faults, paid only by a router that is over half full.

With 16 or 32 cores the same flood of text still grew a router by 330 to 370 MiB against a limit of 341, and by 218 against 170. We blamed each thread's heap, but counting brief memory three times changed nothing,
and giving memory back sooner saved only 25 MiB. This time it was the waiting prompts, which a fast router makes more of. Counting them one and a half times saved about 100 MiB.

## What `h2` keeps, and what it takes for an attack

It reads everything that has come before it hands over one request, and ends the connection if 20 were cancelled meanwhile.
A higher number only moves the cliff, and one pass can read 2 MB, or 90,000 cancelled requests. So the socket gives it 16 KiB
a pass, and the limit is what 16 KiB can hold. Reading also waits while the tasks of cancelled streams have yet to run.

Its tables of streams and frames never shrink: a connection that once carried 250 requests kept about 300 KiB. Fewer streams would hurt
gateways, and closing every idle HTTP/2 connection early would cost each agent a handshake a turn. So 64 grown connections may stay, and others
are closed when idle. hyper tells neither how many frames a connection has buffered nor whether a response's end is still waiting for
window, so `frames.rs` reads the frames' headers as they pass. Without the second, closing would cut a slow reader's answer. A client that
keeps a grown connection busy keeps its memory too.

Raising the drain from 25 s to 300 s exposed one more wait: `h2` closes only once the client has answered a ping, which an idle
Python client never does. Such a connection is now closed after half a second.

Closing those connections was not enough. With 22 threads the process still grew by 100 to 180 KiB for each, and with four it levelled off.
The memory was in the allocator: empty pages that each thread keeps, and freed ranges that are given back only during later allocation. A thread that
purges once a second gave 102 to 106 KiB. With each thread also collecting its own heap before it sleeps, at most ten times a second, three runs gave
−3 to 79. A client with a single connection read 41 by the same measure. All of these ran on a busy machine.
Side by side at 1,500 requests a second, that added 1.6 page faults a request, and no CPU that we could see.

## The rules in detail

| What | Limit | Past it |
|---|---|---|
| Open connections (`--max-connections`) | 100,000, or one for each 256 KiB of memory if that is fewer. The limit on open files can lower it further | The router closes idle connections of the tenant that has the most, the longest idle first |
| Their memory (`--request-mib`) | A third of memory, up to 24 GiB. It covers buffers, the body, parsing, the prompt and the unread answer. Memory that is needed only briefly counts up to twice, because the allocator does not release it at once. Once half is in use, freed memory goes back to the system at once | 429 |
| Idle HTTP/2 connections whose buffers have grown. That takes over 64 frames with no pause, such as 33 small requests or one of 1 MiB | 64 connections | Further ones get a `GOAWAY` once they have been idle for 0.5 s |
| The waits to be read, parsed and tokenised | The request's deadline, or 0.25 s in an overload. Tenants take turns | 429 |
| Refusals that wait for an HTTP/2 client's window | 16 on each connection, and 8,192 more on all together. One tenant may take seven eighths of those that others leave, and all clients without a valid key count as one | The stream is reset |

A router keeps a quarter of its limit on open files (`ulimit -n`) for nodes, probes and files. That reserve is at least 512, or half of a
very small limit, and at most 32,768. Together these rules let a single tenant have about 60% of `ulimit -n` in open requests.

Cancelled, refused or malformed requests never end an HTTP/2 connection. With over 100 streams open, a `NO_ERROR` reset follows a long upload's 429. HAProxy then drops its client, so keep its default of 100.

On SIGTERM a router stops accepting, closes idle connections and finishes the requests in flight. An HTTP/2 connection gets its `GOAWAY` when its answers have ended, or when it sends another request. Python's `h2` would lose its running answers to one, so a client whose `User-Agent` names Python, with no proxy's headers, is served for a tenth of the drain, and then gets 503 until its answers have ended. An HTTP/2 client that has just had an answer gets up to 30 s to read its end and close. Give the router `--drain-s` and

While a large body is being read and tokenised, the most memory that it could need counts against the router's
memory for requests. That is at most 256 MiB, and 24 MiB for the allocator.
