# Showing an incident and its cause

The first page showed one router's traffic and the nodes that were linked at that moment. Tried on real
incidents it failed them all: a dead worker vanished, the badge stayed green with three quarters of requests
refused, and tenants were ranked by their number of requests. All figures below are from a busy shared machine.

## One view of the cluster

| Option | Why not |
|---|---|
| The page asks every router | The browser must reach each admin port, and send the token across origins |
| One router asks the others when it is asked | A frozen router delays every answer, and nobody has the cluster's history |
| Leave sums to Prometheus | The demo and a small cluster have none |
| Each router sends every other a summary each second (chosen) | Messages grow with the square of the routers, which is 182 a second for 14 |

Only the last was built. Summaries go over the links between nodes, which already prove the secret. They hold
histograms and not quantiles, so that they add up. They are JSON, so that a field can be added without a new wire version.

A request takes one lock five times, and leaves a short record for a task that runs once a second. With 2,400 linked
workers and 2,800 requests a second, the functions of the metrics and the monitor had 0.5% of a router's samples in
`perf`, not counting their allocations. `/status` is 770 KB and took 6 to 21 ms, and the page draws it in 11 to 16 ms.
It and `/metrics` therefore run off the threads that serve sockets.

## Lost or stopped

A closed link looks the same after a crash and after a rolling upgrade. Reading the last load report does not
tell them apart: an idle worker drains between two samples, and a store sends no load. So a node now says that it is leaving.
A store with nothing to hand over closed its links before that message was written, which only the test on real processes showed.

A pod's replacement has another name, so a lost node cannot count against health until it returns. It counts
for an hour, and is listed for a day.

A restarted router used to call the cluster healthy while its neighbour called it degraded, since it had never met the lost node.
Summaries now name lost nodes. Sending the whole list would add about 500 KB to each summary after the loss of 2,400 workers,
and sending it once to a newcomer would need acknowledgements. So each summary names the next 64 in turn. A router adopts only nodes
that it has never met, so one that is cut off cannot mark another's live workers as lost. Entries expire by the date of the loss,
or two routers would remind each other of it for ever.

## Ranking tenants

The rank is a tenant's largest share of any one resource, as in dominant resource fairness. The table has a bound,
and drops its lightest entries at each sample. Refusing new entries, as before, hid any tenant that came late.

The wrong guess was that use would name a flood. In a staged one, with 30 connections of cold prompts on 8 workers,
the flood ranked third, at 15% of compute against 31% and 22%. Fair queueing served it last, so it got little done
while every queue held 3 s or more. A tenant's share now includes its queued work, which workers already report.

The shares were at first decaying averages, and the cached share counted from the router's start. Under the labels "10 s" and
"last minute" both misled: a tenant whose cache had just gone still showed its old hit rate. Each tenant now has one record for each second of the last
minute in which it was active, at most 4 KB. Requests update only the current second, and the windows are summed outside their lock.
With 2,000 tenants active in every second, two samples took 3.9 ms each, and held that lock for 0.11 and 0.27 ms.

Refusals fall on the largest tenants whatever caused the overload, so the verdict blamed one of them after a loss of cache.
It now looks at why tokens are computed. A fall in the hit rate would not do, because a flood of cold prompts lowers that too.
The threshold is 30% of compute spent on prefixes that had been cached, which is what fills a fleet that ran at the advised 0.7.

## Why tokens are computed

To call a miss an eviction, a router must remember the prefix after the index has forgotten it. Keeping every evicted
key is out of the question at 12 million events a second. A router's own traffic is not enough either: with 14 routers,
most earlier turns went elsewhere. So routers sample chunks by their hash, as SHARDS does for miss ratio curves, and tell
each other of those that were served. All follow the same chunks: every one below 64 workers, and one in 128 at 2,400.
The sample gives only proportions, so the causes always add up to the exact total.

Two mistakes showed only against an outside truth.

- A load run computed 1.01 times its never-seen tokens, while the page put 9% down to `held_elsewhere`. When two requests
  share a new prefix, the second is credited with blocks in flight and may be the one that computes them, or may be counted
  first. Credit now decides only for chunks that were seen before. The same run then showed 99.9% never seen.
- With an engine whose template broke every prefix, all its misses were `held_elsewhere`. The prediction was taken from the
  head of the answer, but an unstreamed answer's head already has the engine's own counts. It now comes from the route.

A third came from assuming that a store which returns has all its blocks. It lacks those that it had not synced and those that were
served while it was away, and it may have a new disk. Their misses were called evictions. A crash now explains the misses of all chunks that were
last served before it. With several stores this overstates the loss, since a sample does not say which store had the chunk.

Breaks are exact positions and not a histogram. A system prompt ends at one position, and in editor traffic token 6,000
stands out with 26 to 42% of what is computed, against 0.5% for the next.

## One figure of saturation

Utilisation alone stops at 1, so an autoscaler cannot tell full from swamped. Queue length alone is near zero until
it is too late. The figure adds queued work, spread over 10 s, to the work done, and scales the sum by the requests refused.

| Offered on 8 workers, as a share of the ceiling | Saturation, read every 10 s | Limits on extra wait |
|--:|---|---|
| 29% | 0.28 to 0.30 | Kept |
| 57% | 0.46 to 0.70 | Kept |
| 94% | 1.12 to 1.21 | Broken |
| 138% | 1.43 to 1.99 | Broken, with 34% refused |

It overstates an overload, so the example autoscaler grows by at most half at a time.

### Asking the workers

That figure counted the tokens of answers that began. Four workers at full pace for clients that left after 2 s read 24%, and healthy.
Streams that an engine had slowed from 20 tokens a second to 8 read 38%.

| Option | Why not |
|---|---|
| Routers add up what cancelled jobs computed | It misses moved jobs, spills, a want of CPU and decoding. It is kept only to name the tenant |
| Running totals in each load report | Several bytes each, and a new router needs two reports |
| **Each worker reports three shares of its last 10 s** (chosen) | One byte when idle and three at most, in reports that are sent anyway |

A step takes a fixed time, and more for each answer and prompt in it. So `1 - pace / pace alone` is the share of the time that goes on
the part which grows. It rises in proportion to the load, as an autoscaler needs, where the slowdown itself does not. It reaches 1 only when streams stand
still, so two thirds count as full. A half was the first choice, but prefill slows streams too, and a fleet held at 0.7 would then have computed for 35% of its time.
On vLLM 0.32 with two shared cores, in one run:

| Streams | 1 | 2 | 4 | 8 | 16 | 32 |
|---|--:|--:|--:|--:|--:|--:|
| Tokens a second, each | 16.2 | 15.0 | 14.6 | 12.1 | 9.0 | 5.6 |
| Seats | 1% | 2% | 3% | 6% | 12% | 25% |
| Decoding | 0 | 16% | 16% | 41% | 72% | 88% |

Only streams show their pace. An engine with nothing but unstreamed answers is judged by its compute, seats and memory.

No fixed wait tells a time-out from a change of mind, since a client may allow 2 s or 0.5 s. So from a saturation of 0.9, every client that leaves with no token counts.
An independent test (by a model) showed that one tenant could then cause an outage verdict while another had every answer, since a client that leaves at once can ask again at once.
If most cancelled requests are one tenant's and the others are mostly answered, the verdict is now only degraded. That tenant can still double the saturation of a full fleet.

### Closing the loop

`bench/run autoscale` reads only the figure, every 10 s, while a load that needs 9.1 workers triples and falls back. These are single runs of a development build, on two cores of an overloaded machine.

| Autoscaler | Workers at each phase's end, for 9.1, 27.5 and 9.1 | Turns (the load has one) |
|---|---|--:|
| The mean of six readings, begun afresh after a leap | 10, 28, 8 | 3: one low reading passed for a leap |
| The median of seven | 9, 25, 10 | 1 |
| The same at `--speed 0.4` | 11, 32, 11 | 1 |

The first two flatter it: at the peak, routers ran out of CPU and refused much of the load. Such refusals rightly add no workers.
The third showed that the figure read high. Work under way was counted once in the queue and again when done, and slow workers have more of it.
A queue now counts only as far as the idle time could not clear it.

Two more runs had a script apply that rule to the workers' figures in `/status`. With phases of 80 s, the backlog of the overload sent the autoscaler to 44 workers, and the phases ended at 11, 36 and 9.
It now waits for four readings after an overload. At `--speed 0.5` it then ended at 9, 32 and 10, for 9.1, 28.1 and 9.1, with one turn.

An independent test (by a model) then ran the benchmark once, unchanged, on an optimised build and three cores. It ended at 10, 27 and 10 workers, for 9.1, 26.5 and 9.1, with one turn and at most 32.
No answer of 157,088 was wrong, and no request failed. 6,283 were refused: three quarters in the 40 s that the fleet took to grow, and the rest while routers were behind with tokenising.

### New workers

Requests follow their blocks, so the guess was that new workers would always be slow to get any. That depends on the traffic. Three workers joined nine at 70%, in one run each.
The figures are a new worker's requests over the mean of all, in each 10 s.

| Workload | Before | With copies |
|---|---|---|
| `steady`, where cold prompts bring their sessions along | 0.16, 0.46, 0.96, 1.29 | Not run |
| `agents` | 0.04, 0.44, 0.65, 0.94 | 1.00, 1.17, 1.09, 1.21 |
| `hot-prefix` | 0, 0, 0, 0 | 0.92, 1.02, 1.00, 0.97 |

| Option | Why not |
|---|---|
| A discount on a newcomer's score | The request itself waits for the copy. Not built |
| Peers or routers keep a list of hot prefixes | Routers have only short hashes, and a fetch needs keys, so it takes new messages. Not built |
| **Some requests also give the newcomer notice of the prefix that they found** (chosen) | A sample of requests is weighted by heat already. With no newcomer, a request reads one flag |

Copies stop once it has 80% of the mean worker's turns, or after a minute. They begin only in a busy fleet. That was first judged by the plain mean, in which
one idle newcomer made an engine at 50% look like a fleet at 25%. Workers now count by their work.

## A router that stops

The cluster's rate was the sum of each router's last 10 s, for as long as that was heard from within 4 s. A stopped router's window therefore stood still while
the others' filled with its clients, and then vanished whole. Each router now keeps the single seconds that it has heard, and those of a stopped one age out in turn. Summaries carry
them, so that a router which comes back agrees at once.

## Selected text

Changing only the text that differs keeps a selection until the rows are reordered. So a panel with a selection in it is not
refreshed at all, and is outlined to say so. The badge never stands still.

## The figures' definitions in detail

| Verdict | When |
|---|---|
| Outage | A model has no worker that takes requests, or at least half of all requests are refused, fail or time out |
| Degraded | At least 1% of requests are refused, fail or time out, a node is broken or misconfigured, a worker gets no answer from a store at its `--advertise` address, a store has been unable to confirm a purge for 10 s, or a router reaches under half as many workers as another does |
| Healthy | None of that is so |

A request *times out* if its client leaves with no token after 2 s more than its own work takes. That is its whole prompt at the mean pace
of the model's workers, and an engine's unstreamed answer of the tenant's usual length at 50 tokens a second. Any wait that `max_wait_s` adds is allowed too.
From a saturation of 0.9, any client that leaves with no token counts. A single time-out changes no verdict, and one tenant's make no outage while the others are answered.

An overload is shed from the largest tenants, even if none of them has sent more than usual. So when at least 30% of the
computed tokens had been cached before, the verdict names the [loss of cache](../docs/monitoring.md#why-did-the-hit-rate-fall) as the cause, and no tenant.

Tenants are ranked by their largest share of any one resource: compute, links, memory or decoding seats.
The share is given for the last 10 seconds, with the work that is queued at workers added. It is also given for the last
minute, so that a tenant that sends one huge prompt now and then still shows. Memory counts each open request's whole prompt, even where prompts share blocks.
The tenants that are refused most are listed too.

The total is exact, and the split is an estimate. Routers remember prefixes in chunks of 1,024 tokens, so a prompt's
last, partial chunk counts as never seen. With 64 workers or more, they remember only a sample of the chunks. Their history covers
at least four times as many tokens as the fleet's default fast memory holds, and nothing from before they started.

Saturation counts this demand. Requests that are refused or time out count too, but at most double it.

| Resource | Demand |
|---|---|
| Compute | The time that workers spent on prompts in the last 10 s, answered or not, plus any queue that idle time could not clear |
| Decoding | The time that streams lost to other work. It is full when they run at a third of the pace of one alone |
| Links | As for compute, on each worker's busier link |
| Memory, seats | What open requests hold or wait for. For an engine these are its own figures |

A router also takes one of the tenant's keys in place of its name. The body's fields show which API it is for. If it fits both
chat and Messages, the answer is for the reading of which more is held. To choose, set `api` to `completions`, `chat`, `messages` or `responses`.

A worker or store answers with the `holders` ranges that it really has, for every id that the name has had. A bridge knows the last 8,192 tenants that it has served. A router answers with all the
credit that routing could use at that moment. Ranges count 16-token blocks from 0 and exclude their end.
