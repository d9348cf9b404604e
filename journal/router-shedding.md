# What a router does past its capacity

**The problem.** At twice its capacity on new connections, a router gave almost no good answers, and a quarter of the requests had no response in 10 s. At full size, routers refused 11% for `tokenising`.
The line for entry, which sheds fairly and before a body is read ([router-overload](router-overload.md)), was meant to be the only place where requests wait. It was not.

A chat here has 130 KB and 200 paced tokens, and the router has one core (`bench/run shedding`). A *good* answer begins within 3 s, and ends within 1 s of its pace. Rows are single runs.

## The queue that nobody saw

**We guessed wrong.** We blamed the turnstile, whose queue had no bound. But a profile at twice the capacity showed a router that admitted 860 chats a second, with 6,600 connections open. Had its threads been late, the line would have let in 200.

Tokio keeps tasks that come from other threads in a queue of their own, and a busy thread looks at that once in 31 turns. Every new connection comes from the listener's thread.
So the backlog stood there, and the thread's own queue, whose delay is our measure of lateness, stayed short. A first token that another thread's link brings waited behind it too.

| New connections, on a shared machine whose router did 650 a second | Offered | Good | Slow | Refused | No response in 10 s |
|---|--:|--:|--:|--:|--:|
| As it was | 1,335 | 0 | 489 | 225 | 9,221 of 26,700 |
| That queue gets every other turn | 1,400 | 387, 492 | 0 | 1,017, 918 | 0 |

The second row also has the stints below, which these chats do not use, and a listener that no longer registers each socket before it passes it on.

## The line that shed what had been read

New text is tokenised in steps of 8 KB, one in each round of a thread's tasks, with four turns for each core. At rounds of 20 ms that is 1.6% of a core, where a router with no affinity needs about a sixth.
So on a late router this line filled first, and refused chats that had been read, parsed and rendered. Their text stayed unknown, so their next turns were refused too.

A turn now works for an eighth of the time that it stood aside, up to 2 ms. That had been tried before, and dropped for gaining nothing. We think that its load had too little new text.

| Refused in 16 s, in two runs each in turn | One step a round | Stints |
|---|--:|--:|
| No memo, 400 a second over HTTP/2, which nearly fills the core | 330, 2,053 | 0, 568 |
| A memo that misses some, 550 a second on kept connections, which is past the capacity | 1,187, 1,537 | 2,315, 1,113 |

So it helps near the capacity, and not past it. That it explains the refusals at full size is worked out, and not measured.

## HTTP/2: leaving bodies with the gateway

Requests in line held their connection's window, so the admitted ones' bodies waited behind them. And each refusal cost its whole upload. Our own connection ([body-passes](body-passes.md)) can do better:
a busy router lowers each new stream's window to 2 KiB, and grants the rest when the request is let in. A refusal is then a head, and a reset.

| Option | Outcome |
|---|---|
| Narrow windows always | Not built. Every long request would pay a round trip and a write, and the first on a connection would break Python's client |
| Narrow on any connection of a busy router | **Broke `httpx`,** as an independent test found: 38 of 40 uploads failed. A lower setting takes from open streams too, and that client dies at a window below zero |
| Grant the open streams first, and spare clients whose `User-Agent` names Python | Worked, but it is a guess, and would have needed more exceptions |
| Never shrink a window | Refused bodies must then be read. With that, the quiet machine below gave 39 to 54% at twice the peak |
| **Grant the open streams first, and narrow only connections with over 100 streams** | Chosen. That was already the mark of a gateway, whose refused uploads are reset. Python's clients, curl and HAProxy keep to 100 |

We also tried to spare HAProxy's clients the loss of a 429, by resetting the stream 0.2 s after the response. With a mock server it made no difference: bodies of up to 1 MB got their 429 either way, and those of 8 MB never did.

## The last bound

A refusal over HTTP/1.1 costs about 250 µs on a new connection, a sixth of an answer, and no part of it is large. So at about four times its capacity a router does nothing but refuse, and the turnstile's backlog grows.
A connection has one request in it at most, so the bound is at the listener: while the backlog would take over 3 s, a new connection is sent a 429 and closed, unread.

That knows no tenants, which is why it comes so late. A turnstile that passed 32 requests in a round and not 512 would keep more good answers at four times the load, but would turn a quiet tenant away with the flood. We did not build it.
Judging by the wait of the requests that pass would be too late, since all behind them have yet to wait longer. The backlog's length is judged instead.

## Results

On a 32-core AMD EPYC virtual machine, without link-time optimisation, in steps of 14 s. Its host withheld a tenth of the CPU or more in the rows marked †. The new build here narrowed every connection, and still read the refused bodies of those with up to 100 streams. Its share at twice the peak is our figure for reading them.

| New connections | 700† | 1,000 | 1,200 | 1,400 | 1,700† | 2,400† | 2,800 |
|---|--:|--:|--:|--:|--:|--:|--:|
| c50942ea: good | 0 | 137 | 0 | 0 | 0 | 0 | 0 |
| No response in 10 s | 0 | 0 | 212 | 3,098 | 15,289 | 24,179 | 20,917 |
| New: good | 331 | 596 | 724 | 603 | 363 | 243 | 24 |
| No response in 10 s | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

At 3,500 and above the generator fell over 4 s behind, so those runs are void, and the last bound has not been timed there.

| HTTP/2 | 1,500 | 1,800 | 2,100 | 2,900 | 3,400† | 4,000 | 5,200 | 6,000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| c50942ea: good | 377 | 345 | 445 | 363 | 86 | 191 | 183 | 144 |
| New: good | 1,512 | 1,448 | 1,722 | 1,272 | 927 | 677 | 444 | 303 |

No request over HTTP/2 went without a response, in either build.

The final build ran only on the shared machine, where a peak is uncertain by a fifth.

| | Peak | Good at twice that | At three times | Slowest response | Target |
|---|--:|--:|--:|--:|--:|
| New connections, with chats of 250 KB from an independent script | 605 | 438, or **72%** | | None over 10 s | 60% |
| HTTP/2, 200 streams on a connection | 858 | 832, or **97%** | 760, or 89% | 2.2 s | 85% |
| The same again | 938 | 958 | | 1.6 s | |

A step of 12 s is short beside the swings below, so it understates a peak. In steps of 16 s under a profiler, the build before the last gave 1,406 at 1,600 and 945 at 3,000, which is 67%. Refusals were about a sixth of that profile, or 80 µs each, which would allow 89%.
**So HTTP/2's target is met in the benchmark, and not proved on a quiet machine.**

Steps that began from idle at 87 to 96% of the core had up to 9% refused, mostly as they settled. None had a refusal at 85% or less.

## What is left

- **Admission swings.** A chat's stream costs three times what its start does, and comes over the next 4 s. So a sudden overload is let in at up to twice the capacity for a second or two, and then at a tenth of it for about as long.
  A router that counted its open streams against their measured cost would not swing.
- **Requests that are pipelined on open connections** have no bound, and keep their expected failure.
- **HAProxy's connections stay wide,** so behind it a refusal still costs its upload.
