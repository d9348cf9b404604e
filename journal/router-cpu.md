# A request's CPU far below saturation

At 40,000 requests a second, 17 routers spent 28 cores on requests, and the target was 12 for everything. The profile is flat:
sockets, wakings, the memo, the key chain and copies each take 5 to 17%. We reached about an eighth less, not the half that was needed.

The tables are from an idle 32-core machine, three runs each, alternating with 4998ff3. A router had eight cores. The variants of one run went side
by side and 4998ff3 went alone, which favours it. Runs differ by 10%, so only the variants can be compared closely.

## Threads

The runners have since been [replaced](token-path.md).

hyper hands each 32 KiB of a body to the handler through a channel within one task. Tokio takes that for a yield, and wakes another
thread. It does the same whenever two tasks are ready.

| µs a request (wakings) | Ids, 2,350/s | Chat, 2,350/s | Ids, 6,000/s | Real workers, ids |
|---|--:|--:|--:|--:|
| 4998ff3 | 429 (3.0) | 626 (2.8) | 409 (2.3) | 451 (3.0) |
| Ids keyed inline and read eight at a time | 408 (2.7) | 607 (2.8) | 385 (2.1) | |
| That, and runners (chosen) | 389 (2.1) | 588 (2.3) | 376 (1.5) | 391 (2.3) |
| That, and a read buffer of 256 KiB | 388 (2.1) | | | |
| That, on one thread | 333 (0.4) | | | |

| Option | Outcome |
|---|---|
| Poll a connection again when it has only woken itself (4681b56) | With inline ids, 625 to 565 µs on a busy machine. It undid `give_way` until a flag told the two apart, and does nothing for two ready tasks |
| One or two threads | The cheapest, but p99 was 8 to 23 ms and not 4, and a router could take no burst |
| Block spare threads in the runtime's park hook, or in a task | Not built. In the hook they count as searching, so nobody is ever woken. In a task they strand that thread's yielded tasks |
| A single-threaded runtime that spills into a pool | Not built. Between one and two cores of load, which is where routers run, most events would cost two wakings |
| One queue of our own, emptied by as few tokio tasks as keep up (`runners.rs`) | Chosen |
| A larger read buffer | No gain once a piece no longer wakes a thread, and every open connection would keep it |

Runners save only 2 to 8%, and add 0.1 to 0.2 ms at the median. At saturation they made no difference that we could see (345 against 339 µs), though
4998ff3 read 318 there, alone on the machine. We kept them for what we had not expected: beside 500 long streams, another
tenant's request takes 0.65 ms at p50 and 1.0 at p99, against 6.9 and 23. We take the single queue for the cause, since the build that polled again
still had the delay, on a busy machine.

We expected the runners to settle on one thread, and they do not: a patience of 0.1, 0.4 or 1.5 ms all gave 2.1 wakings. We suspect the rule that a thread
which is already awake starts a runner of its own. Taking it out is the next thing to try, and one thread's 333 µs bounds the gain.

The timer that notices a stalled router waits in the same queue. Otherwise it would be punctual while requests were not.

## Hashes and ids

Keys and digests are in stores' files, so the functions had to stay. The figures are the best of 300 runs on 30,000 tokens.

| µs | Before | Now | |
|---|--:|--:|---|
| Chaining keys | 200 | 167 | Two padded blocks go straight to the compression function. Each waits for the last, so little is left |
| Reading ids | 115 | 44 | Eight in one AVX-512 vector |
| Verifying light blocks | 266 | 91 | Digests do not depend on each other, so sixteen share AVX-512's lanes |
| Verifying full blocks | 500 | 216 | |

Without AVX-512 the old code runs. We expect narrower vectors to lose to the SHA instructions, and have not measured them.

## The worker

Verifying was a third of a worker's profile in a build without link-time optimisation, which exaggerates it. End to end a request went only from 949 to 914 µs,
within the runs' spread, so we suspect that much of that time is waiting for cold memory. A worker also wakes eight times a request, for slices of 8 ms,
reports and probes. Longer slices would delay the hits behind them, and were not tried.

## What is left

New text is the largest part of a chat: a fifth goes to the tokeniser, on prompts that the router has not seen. Sending a tenant's requests to
fewer routers would cut that, the key chain and the memo's inserts together.

## The roofline at 2,400 workers

Twelve cores at 40,000 requests a second are 300 µs for each, events included. A request took 660 to 760 µs on the request threads, and events 100 to 160 more.
The floor below is worked out from this journal's timings of each step alone, and from about 10 µs for a system call that reaches a virtual network. The last column is one router's profile at 73,000 a second, scaled to 660 µs.

| µs a request | Floor | Measured |
|---|--:|--:|
| The kernel: 180 KB in, four messages out, three in, wakings and interrupts | 110 | 165 |
| Copying the body, and naming its pages | 25 | 35 |
| The memo's look-ups, inserts and keys | 15 | 80 |
| Reading ids and chaining keys, for the quarter or so that this router has not seen | 55 | 85 |
| Answering other routers, and the index | 10 | 35 |
| HTTP, routing, accounts, the runtime and the allocator | 30 | 260 |
| All | 245 | 660 |

**So the floor and the events together already pass the target**, while requests go to routers at random. The same request takes 260 to 320 µs on two cores of a quiet machine with 80 workers, and 510 with 8 routers and 2,400 small workers.
No function has over 7%. We read the rest as cache and TLB misses: a request touches 400 KB of a 4 GB heap, on a core that was asleep.

Each change below was switched on in turn for 2 s at a time, inside six running routers at 1,660 requests a second each, so all shared the machines' moods. Each row has 36 to 48 router-seconds.
Rows that cannot affect a column show its noise, which is about 2% and 5%.

| Thousandths of a core | Request threads | Event threads | Kept |
|---|--:|--:|---|
| As it was | 847 | 270 | |
| No runner for a thread that is already awake | 840 | 255 | |
| That, with five times the runners' patience and turn | 808 | 270 | No: 4% for longer waits |
| A nap of 200 µs before a request thread sleeps | 866 | 269 | |
| New ids dropped once they are keyed, so that no buffer grows | 836 | 258 | |
| A read buffer of 256 KiB | 852 | 255 | |
| No ping for a link that has had none for 2 s | 819 | 257 | No: routers would not see one slow link |
| Event threads never give way | 841 | 229 | No: it protects requests' tail |
| Event threads nap four times as long | 827 | 219 | For the index, which had 121 and now 92 |

Side by side on one machine, no tidying of each thread's heap gained nothing either (508 against 495 µs), nor did one thread (261 and 273 against 255 and 304, in turn).
We had expected wakings and the read buffer to be worth a fifth between them.

The memo's default went from 1,900 MiB to 1,280, which keeps a router under 5 GB at 73,000 a second. On `bench/run router`'s 50,000 repositories that took 0.92 and 0.94 CPU-ms against 0.92 and 0.90, in turn
on a very busy machine. Those runs only just fill the smaller memo, so a longer one would show more. 900 MiB had cost 8% at full size.

Halving the routers took 40,000 a second from 36.7 cores to 30.8. What could reach the target is sending each tenant to the routers that follow its partition. That removes the question and most of the unseen ids,
and divides the memo by eight. It needs a load balancer that hashes keys as routers do, and we did not build it.
