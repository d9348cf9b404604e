# Streams on many cores, from a large fleet

**The problem.** Through 2,400 workers on 32 cores, 27% of 6,000 chats a second were refused. Sixteen cores carried 7.6 times one core's tokens, for no known reason. A router that was offered twice its capacity answered half of that capacity.

Figures are CPU-µs a chat, from single runs on 32-core AMD EPYC virtual machines that ran nothing else. Their hosts were shared, so a difference under 5% means little. Only the last section used link-time optimisation. No answer was wrong.
The switches that timed each change are in "Try cheaper ways for a large fleet's chats, each behind a switch".

## The floor

`cargo run --release --example fleet-floor measure 2400 6000` has the same processes, bodies and batches over plain sockets, and one pass of hashing. It parses, routes, reports, stores and checks nothing.

| At 6,000 a second, over HTTP/1.1 | Floor | Quillpath |
|---|--:|--:|
| Routers | 790 | 2,030 |
| Workers | 510 | 1,720 |
| Clients | 470 | 900 |
| Stores | | 170 |

At 3,000 a second, a chat took 183 packets with their acknowledgements. It woke routers 22 times, workers 23, stores 3 and clients 6. An idle pair of a router and a worker passes a probe and its echo every 0.75 s, for about 45 µs at the router and 65 at the worker.
A wake-up or a timer leaves the virtual machine, and those were 30% of a worker's profile. Hashing was 15%.

## Each change by itself

One fleet at 3,000 a second changed its switches every 4 s. With the kept changes of the first two rows, routers' request threads took 2,690 and workers 3,210.

| Change | Gain | Kept |
|---|---|---|
| HTTP/1.1 chunks pass hyper by | Routers 5%. On one full core, 1,245 to 1,051 | Yes |
| The sender writes an idle link, and not its task | Routers 2%, workers 3% | Yes |
| A last token waits for its batch | Routers 3%, workers 4% | [No longer](weakened-checks.md). Among five answers or more, each ended up to 90 ms later |
| All routers probe a node at one moment, and a machine's batches share a grid of 10 ms | Not timed alone | Yes |
| Huge pages, on 16 cores | 1,486 to 1,095 | While a router has many streams and memory to spare, since a first touch can take 10 ms. Runs of that form took 1,260 to 1,600 on other hosts, so it may gain less |
| Never forcing the allocator to give memory back | None by itself | With huge pages, which that would split |
| Threads nap for 0.7 ms | Routers 6%, workers 7% | No. It delays first tokens, and a full machine batches anyway |
| A lone job computes for 64 ms at a time | Workers 4% | No. A newcomer would wait, unless a slice could be cut short |
| Short turns do not ask the store | Stores 38%, which is 1% of all | No. It would lose hits |
| Batches of 100 ms | Not timed alone | No. A full core's tokens are 100 ms old at p99 already |
| Fetching all of a stream's memory before it runs | None: 1,051 against 1,035 without | Removed by "Stop fetching a stream's memory ahead, which gained nothing" |
| A stack of freed blocks before mimalloc | 1% on a full core | Removed by "Remove the stacks of freed blocks, which gained too little for unsafe code" |

We expected most from the last two, as the profile's top lines were first touches of memory and `malloc`. The lines shrank, and the total did not.
The short way past hyper did nothing at first, because hyper asks the body again after its flush, which closed it. Its test now counts how often hyper runs.
It also gave a body's end a packet of its own, as an independent test (by a model) found. A client read `[DONE]` without that end in 18 of 25 answers, and one that stops there cannot keep its connection. The last chunk now goes through hyper.

## Sixteen cores

The limit was the benchmark's client. Each of its ten threads filled one connection before it opened another, so at any moment all new chats came through ten windows of eight bodies each. In one session that gave 4,320 chats a second on 6.6 cores, and spreading them gave 10,080 on 14.4. A gateway that packs its connections would meet the same limit.

The rest is the machine's, whose cores slow each other down:

| Chats a second | One core | Sixteen | With 2,400 workers | Sixteen routers of one core |
|---|--:|--:|--:|--:|
| One session | 973 | 9,030 | 10,450 | 11,480 |
| Another, with link-time optimisation | 1,048 | 11,670 | 11,450 | 11,510 |

So one router gives 9.3 to 11.1 times one core, and separate ones 11.0 to 11.8. **The aim of 13 is missed, and these machines cannot give it.**

## Twice a router's capacity

Over HTTP/2, reading a refused body of 130 KB cost about 30% of an answer, which leaves 57% at best. A request that waits in line holds its connection's window, so most refused bodies are still with the client. Their streams are now reset after the 429, as the protocol allows.
That took one core from 408 answers a second to 868, which is 89% of its 973. curl and Python's clients may report such a reset in place of the 429, so it is only for connections with over 100 requests.
An independent test (by a model) got every 429 through Node, curl, httpx, nginx, Traefik and HAProxy's defaults. But HAProxy 2.6 with 250 streams a connection takes the reset for an abort and drops its client. That lost most 429s for bodies of 1.5 MB, and none for 130 KB.
HTTP/1.1 cannot decline a body, and gives 730 of 948, or 77%. **Both miss the aim of 90%.**

## All together

Two runs of 30 s at 6,000 a second refused 3.7% and none, with extra waits of 1.8 and 0.1 s at p99. The host withheld 38 and 4 CPU-seconds from them. A chat took 4.9 and 4.8 ms of the 5.3 that there are, so there is little to spare.

| Four cores at 400 a second | Now | 92908b1b | Simulated workers | With TLS |
|---|--:|--:|--:|--:|
| HTTP/2 | 995 | 1,923 | 1,091 | 1,263 |
| HTTP/1.1 | 1,608 | 2,233 | 1,208 | 1,639 |

Those are 0.52 and 0.72 of the old cost, where the aims were 0.5 and 0.64. First tokens came sooner, and a token's age was 94 ms at p99.

**How many routers.** Four idle ones took 0.54 to 0.71 cores, and their workers 0.8 to 1.1. Eight took 1.2 and 1.6. So each router costs a fleet of 2,400 about 0.3 cores before any request, and more routers mean fewer tokens in a packet. A router of 16 cores is about as good as 16 small ones, so few and large is best.
At 3,000 a second, eight routers took 9.8 cores with [the index divided](partitions.md) and 8.8 with it whole, and the extra wait at p99 was 142 ms against 36. So dividing does not pay in CPU at eight. We kept it for its memory, which these small fast tiers could not show.
