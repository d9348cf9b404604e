# A busy router passes load on

**The problem.** At 20,000 chats a second, four routers on slow hosts refused 17,600 requests while the other twenty refused none. A balancer gave each the same share, and nothing told it otherwise.

## Ways to tell a balancer

| Way | Verdict |
|---|---|
| Close connections, or send GOAWAY | It moves load only behind a balancer that picks a router for each connection. One that hashes conversations dials the same router again, at a greater cost. Not built |
| Fail `/health` | All or nothing, and if all routers are busy all are down. Not built |
| Hand the request back at once, with 421 or 503 | It needs no control loop. But the body has been sent, HAProxy retries only what fits one buffer of 16 KB, and a client without a balancer would see a failure. Not built |
| Forward the request to another router | It works behind any balancer, but the slow router still does the reads and writes, which are 40% of its cost. Not built |
| The balancer's own means: bounded loads, least connections, retries | Timed below. Streams last 4 s, so a router that is half a second late has only an eighth more connections |
| **A weight,** for HAProxy's agent check and in a response header | Chosen. What moves costs the slow router nothing, and consistent hashing moves only its own conversations |

The agent check speaks no HTTP. But it sends any text that it is given, reads one line, and skips words that it does not know. So `/weight` answers `HTTP/1.0 200 37%`, and routers need no new port or flag.

## Three rules for the weight

The first two were tried on three crowded cores, where all four routers were often late. That turned out to be the case that matters.

| Rule | What happened |
|---|---|
| Shrink while lateness is over 2.5 ms, and grow while it is under | Routers that were 3 ms late sank to the floor just as the one at 45 ms did, which so got its whole share back |
| A falling function of its own lateness | The ratios were right, but when all were busy the weights wandered. A conversation that moves is tokenised again, so 669 requests were refused, against 67 with no weights |
| **The same, of its lateness over twice the median of the others'** | Kept. Routers already tell each other a summary every second, which gained one field. When all are late, none moves |

**A trap.** With the last rule HAProxy still refused 168 of 4,800, against 267 without. Its agent check gives up after its own interval, 100 ms, and the starved router took up to 1 s to answer. With `timeout check 3s` it refused none.

## Behind real balancers

`bench/run balance` on the quiet machine, three runs at a time on ten cores each, with a quick build of 1592557f. Four routers of one core take 1,600 chats a second for 32 s, about 51,000 in all.
For 20 s of those, one router shares its core with two busy neighbours. No request failed, and no answer was wrong.

| Balancer | Refused | Extra wait p99 | The slow router's share of the answers |
|---|---|---|---|
| HAProxy, hashing conversations | 4,108, 3,638, 3,645 | 1.9 to 2.1 s | 16% |
| The same, with bounded loads | 8,357 | 2.1 s | 16% |
| HAProxy, least connections | 17,870 | 2.7 s | 17% |
| **HAProxy, hashing and following weights** | **1,363, 0, 0** | 2.3, 0.38, 0.37 s | 12 to 15% |
| The same, at a fifth of a core | 0 | 0.67 s | 10% |
| A router that is paused for 40 ms in 60: without weights, and with | 4,118, and 0 | 2.3 s, and 0.30 | 15%, and 12% |
| nginx, sending a refused request to another router | 0 | 1.9 s | 8% |
| `load --balance` | 0 | 0.06 s | 14% |

- **One run of three missed.** In its round the host withheld the most time, and the run beside it also had twice its usual wait at p90. We did not find which router refused.
- Counting connections makes it worse. We think that a router which refuses has few open, and so draws more.
- nginx refuses nothing, but only after requests have waited for their first refusal.
- Every wait behind HAProxy here includes up to 200 ms for which it held the first token back. `option http-no-delay` ends that: p90 was then 18 ms, at a low rate on our own machine.

**When all four are overloaded,** weights should change nothing. On the quiet machine one run with them refused 7,493, and one without 4,023. Three pairs in turn on our own crowded cores refused 2,127, 5,611 and 1,656 with them, and 1,350, 3,167 and 4,439 without. All weights were whole at the end of each. So we see no cost, but the spread would hide one of a third.

**A router that is stalled** can say nothing. So `load --balance` also passes over one that has answered none of 16 requests in 150 ms, as a balancer's check for outliers would. A time alone would blame a router for one cold prompt. Only a unit test shows this apart from weights.

**At full size** weights [ended nearly all refusals](where-the-time-goes.md#7e2be591-weights-end-the-refusals-and-the-tunnels-bound-the-rest), but generators on the starved machines could not send what they passed on. Those runs had no balancer on a machine of its own, and [the rate was sustained](where-the-time-goes.md#why-a-missed) only once generators ignored the weights.

A router's weight stays whole if half of the others are as late as it is.
