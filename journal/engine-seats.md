# An engine gets no more than its seats

## The problem

An unstreamed request shows nothing until it ends, and an engine says only how many requests run and wait. A bridge overfilled its engine and worked out each request's place from those
two totals, with probes, witnesses and holds: about 750 lines. Two requests could change places with no trace in the counts, and the one that ran was then
[refused for the one that waited](bugs/answer_taken_for_the_request_it_passed.md). Five more open bugs had the same cause.

## The design

Requests wait in the bridge until the engine has a seat and reports no queue. An unstreamed one first counted as begun once it was sent, which [was too early](unstreamed-first-token.md).
The order of the waiting requests, the reserve for quiet tenants and the precedence of a moved stream are then the bridge's own decisions.

The price is that a wait for memory, a grammar or a picture *after* the request was sent no longer ends at ten seconds. One fact from the gauges is kept: while the engine runs nothing, nothing earns time.
I considered the wider rule that no unstreamed answer runs while the streams account for all that do. It would have kept three old tests. But a slow reader's stream outlives its seat, so the rule would cut running answers again.

## Finding the seats

| Way | Outcome |
|---|---|
| SGLang's `/v1/loads` and llama.cpp's `/props` | Kept, as before |
| vLLM's `/metrics` | Has no `max_num_seqs` in 0.32 |
| Its `/server_info` | Exists only in development mode. Not used |
| Its `/inference/v1/generate` with too large an `n` | Kept. The 400 names the seats, even on a busy engine, but needs `--enable-scale-out`. The prompt is outside every vocabulary, so a version without that check runs nothing |
| Assuming 128, the usual default on a CPU | Not built. It would waste most of an H100's 1,024, and be wrong for a small `--max-num-seqs` |
| Requiring `--engine-seats` | Not built. The default must work |
| Counting: one request for 129, 257 or 1,025 answers, cancelled once the gauges stand still | Kept. A live vLLM on one core gave 128, its default. Bridges were ready in 6 to 8 s, with the count and without |

An [earlier entry](bugs/long_answers_refuse_quiet.md) rejected counting, since memory may fill before the seats and probes would hold up other clients. Memory is now left to the rule about queues.
At first only an idle engine was counted, so one whose bridge was replaced under load never was. But a busy one gives as sure a count: once some of the crowd have tokens, no other prompt is before the rest,
so they wait only for seats or memory, and the gauges show the memory. A first count may hold the bridge's requests up for 2 s and other clients' for 8 s. Later ones still need an idle engine, and a group's bridges pass the number on.
A live vLLM on one core with three streams gave 128, and its streams paused once, for 3 s.

An engine that can be neither asked nor counted shows its seats by its first queue. Nothing says who is in that queue, so the bridge hands back its newest unstreamed requests until the rest must all have seats.
None is handed back after six readings that showed steps.

## What it gave

The queue's model engine ran 150 overloaded seeds with laggards, other clients and stalls. No answer that it had decoded for 2 s was lost, with seats declared or not.
Before, that test was expected to fail. With requests in order and no stall, none waited past ten seconds for a seat.

`bench/run goodput` ran two batching engines in steps of 20 s, old and new side by side on three busy cores. The new one was a debug build, with other changes of the same day.
These are the extra waits at p90 in ms, for three seeds. The two workloads were not chosen to fill the seats.

| Workload, requests/s | Before | After |
|---|---|---|
| `balanced`, 24 | 183, 226, 294 | 180, 224, 258 |
| `balanced`, 30, which is its ceiling | 357, 507, 462 | 353, 438, 489 |
| `steady`, 24 | 162, 186, 167 | 164, 169, 181 |
| `steady`, 36 | 306, 246, 726 | 234, 226, 673 |

The old build missed a limit once in the second row and twice in the last. The new one missed three times in the last. An earlier pair, before only slow engines got turns early, had the new build up to 16% worse.

## An independent test (by a model)

Sixteen clients kept the eight seats of a live vLLM 0.36 full, half of them streaming. These are requests a second in three alternate runs on a busy host.
That engine is slow, so the gain may be that of [its earlier turns](slow-engines.md). A fast engine's full seats are unmeasured.

| Mean answer | Before | After |
|---|---|---|
| 4 tokens | 3.9, 4.5, 4.2 | 10.0, 9.6, 8.9 |
| 24 tokens | 1.3, 1.1, 1.1, with seven refusals | 2.0, 1.9, 1.6 |

Where memory held only five of eight unstreamed answers, the other three ended after 35 s, against 18 to 20 s.

Scripted engines showed three faults in the count. It took a step from before its answers for the result. One that other clients had spoilt was never made again.
And a request that came during a slow one waited for it, and was refused. A count now gives way, and the next trial repeats it.

## Wrong guesses

- I first marked a request as having waited whenever the engine ran nothing. In a stall that cleared the cause along with its followers, and so cleared nobody. It now takes more waiting requests than were sent after it.
- Telling the router at once did not cure [the pause](bugs/answer_begun_just_before_pause.md) by itself. The router can stop before it reads that news, so it now sets the pause aside when it does.

## The rules in detail

| Engine | Its seats, in `quillpath_bridge_engine_seats` |
|---|---|
| SGLang, llama.cpp, vLLM with `--enable-scale-out` | It tells them, but not `--max-num-active-seqs`: give that as `--engine-seats` |
| Any other vLLM | The bridge asks it for 129, 257 and then 1,025 answers, sees how many run, and cancels them. Other requests wait meanwhile |
| Any other, or a vLLM that limits its queue | Give `--engine-seats`. Otherwise the first queue that it reports shows them, and the newest unstreamed requests go back to their routers |

An unstreamed request is sent only while no queue for seats shows. It has begun once a step follows its prompt's end, or its seating if nothing shows that end. It is then kept, even if it waits for memory or a grammar.

An engine that has served two tenants within an hour is *shared*. A thirteenth of its seats is kept for tenants whose answers are brief, and newcomers may take half of those.
It gets at most 20 tiny prompts at a time, which costs a flood of them about a sixth of its rate.
