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

It overstates an overload, so the example autoscaler grows by at most half at a time. No autoscaler has been run on it.

## Selected text

Changing only the text that differs keeps a selection until the rows are reordered. So a panel with a selection in it is not
refreshed at all, and is outlined to say so. The badge never stands still.
