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
