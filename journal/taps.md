# Writing a stream from its link's reader

[The first design](token-path.md) woke each stream's task for each batch, in rounds. Now the reader of a worker's link writes a batch itself.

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

*Quiet* figures are from runs in turn on a 32-core AMD EPYC virtual machine, without link-time optimisation. *Shared* ones ran side by side on the same four cores of a busy Xeon, with one router at 150 to 170 chats a second. The commit 03ceab95 has the switches, and the script.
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

## Against the targets

These include the work on requests. The first column is from the runs above. The others came later, on another machine, once threads had begun to nap, and are against c50942ea's release build.

| | 57178b1a, without link-time optimisation | 640d3f7d, release | The same, guided | Target |
|---|--:|--:|--:|--:|
| HTTP/1.1, over c50942ea | 0.85 (0.84, 0.85) | 0.81 (0.80 to 0.85) | 0.79 (0.79 to 0.83) | 0.7 |
| HTTP/2 with affinity, over c50942ea with both | 0.71 (0.70, 0.72) | 0.66 (0.62 to 0.71) | 0.65 (0.65 to 0.68) | 0.5 |
| The same, over c50942ea with neither | 0.66 | 0.56 | 0.55 | |
| Router and bridges over SMG, HTTP/1.1 | 0.55 (0.55 to 0.58) | 0.44 (0.41 to 0.46) | 0.43 (0.40 to 0.43) | 0.4 |
| The same, HTTP/2 | 0.48 (0.47 to 0.50) | 0.38 (0.36 to 0.39) | 0.40 (0.35 to 0.44) | 0.4 |

**Both targets for routers are missed.** That against SMG is reached only over HTTP/2, and the machine did much of that: c50942ea itself had 0.45 and 0.47 in the later runs, against 0.59 in the first and 0.55 when the target was set.
A router and its bridges took 0.83 to 0.87 of c50942ea's CPU in the plain release, where the target meant 0.73. We had counted on the profile for a tenth, and [it gave 3% at most](builds.md).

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

Only the first floor is measured. The others are estimates. So the outward half could give about 400 µs more, in four pieces of 2 to 9% each, and the target of 0.7 needs about half of that.
[Later profiles](report-rounds.md#not-built) put those pieces at 3% or less each.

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
