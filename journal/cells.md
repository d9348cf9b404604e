# Cells

## The problem

A cluster knew nothing of place. With its nodes dealt to three zones, 67% of jobs and store traffic crossed between them, and moving a million tokens of real
KV costs about $2 against $0.06 for computing them. Every router also links to every worker, which ends near 10,000. So a fleet is now several clusters,
and only prompts and answers cross.

## Forwarding

Routers dial each other on the links that nodes already use, which brings the secret, TLS and the wire's rules for free. Each stream has a window of 128 KiB.

- **Only the first router chooses.** The first design had a home forward what it spills. A home now replies with a cell's name. That sends the body twice, but
  no stream is relayed twice and nothing can loop. A third cell passes a request on only to the cell named in it.
- **The first router authenticates, and the home does the rest.** It sends the tenant and the key's hash, after any news of the ledger. Charging at the first router would
  have needed the tokens.
- **A request that stays at home takes the same path,** so it too can leave a cell whose workers die. That costs 5 to 18% of a chat.
- **A stream moves by `Last-Event-ID`.** Its closing events repeat the last token's id, so a home sends them in one message with the end.

A forwarded chat costs 0.70 to 0.80 CPU-ms, against 1.06 to 1.12 for one that is answered: 0.68, where the target is 0.5. I had guessed that not tokenising would be
enough, but a seen chat is hardly tokenised anyway. The kernel has 48% of the cost, mostly in waking threads, copies have 8%, and finding the key under 10%.
The roofline is a plain proxy: nginx takes 0.43 of a chat in `results/router.md`. A link for each thread would spare the wakings, but a router with one thread had the
same ratio (0.82 against 1.17 ms), so I did not build that. Next to try: writing the body without a copy, and sending only what the home's memo lacks.

Among eight cells a router spends 7 to 21% more CPU than among two, at 60 chats/s. We take that to be its probes, four a second on each link whatever the load, but have not profiled it.

## An engine's stream

Within a cell, a router keeps a [trail](moving-streams.md) from which another bridge proves a continuation. That trail died with the cell. Now each part of a reply carries
the *strides* that led to it: what was added to the trail, and whether the stream can still move. The first router adds them up, and gives the sum to the next cell.
That cell's request begins as one whose bridge has just been lost, so the same checks of weights, prompt and text apply. It sends its head only once a bridge has proved itself.

Messages and Responses are translated at the home, and the translator's state died too.

| Option | Verdict |
|---|---|
| Move only relayed streams | Leaves out Claude Code and Codex |
| Translate at the first router | It would have to parse every request, and know the engine's wording |
| Send the translator's state | Three formats and the calls' buffers to keep in step, and no proof |
| Send the engine's events too, and translate them again | Chosen. The first router checks that the result hashes to the bytes that the client has, and drops that part |

For that, calls' ids are now drawn from the answer's id, and its date travels with the request. The price is that a translated answer crosses twice, and that the first router
keeps the body and up to 4 MiB of events. We have not measured that. The next cell charges the whole answer, as its engine counts it, so a cell that was only cut off charges the first part again.

- **A reply in doubt is parked,** and both are read. The first to go on has the stream. Otherwise a cut of 3 s would end a stream that the next cell cannot prove.
- **A stream meets at most three cells,** since it may be what kills their engines.
- **A stream binds once its engine has ended.** A translator writes its last events one step later, and a move between the two would repeat the end.

## Homes

Weighted rendezvous hashing, of a key that is found in the raw JSON.

| Key | Why not, or why |
|---|---|
| The tenant | A huge one fills one cell |
| The body's first bytes | Cache markers move, and Claude Code's billing line changes at each request. So only text counts |
| The first prefix that is not hot, from 1 KiB on | Every tenant begins in one cell, and moves cold when it grows |
| Text to the first user message's end, up to 16,000 tokens | Chosen. On recorded agents it cost 1.6% more compute, offline |

A session header overrides that. It splits a repository between cells, but it is the client's own word, and holds when openings change.
A plain prompt has no first message, so it moves once, when it passes 64 KiB.

A key with an eighth of a cell's requests is hot, and the first deeper key that is not takes its place. Routers tell each other of hot keys, which stay so for an hour.
A request that is longer than the last of its key counts an eighth, or one quick conversation would turn hot and wander.

## Spill

A home spills only a key that it has not seen, and that its index says is cold or that is a chat's first turn. It tells its cell's other routers.
The measure is the work queued for each worker. Each run is one step of 40 s:

| Spill from, and to a queue of at most | 12 workers at 89%: p90, p99 (s), compute | 24 workers at 91%, short of CPU |
|---|---|---|
| One cluster | 0.12, 0.72, 1.002 | 2.6, 5.7, 1.014 |
| 0.25 s, 75% (chosen) | 0.13, 0.82, 1.020 | 0.94, 4.7, 1.032 |
| 0.05 s, 95% | 0.19, 2.15, 1.034 | 0.54, 2.4, 1.009 |
| 0.3 s, 97%, with turns' share of the lane added | | 1.6, 5.2, 1.033 |
| The same, with keys hot from a 32nd | | 2.8, 8.3, 1.076 |

I first took the right column at its word and chose eager spilling. Then the one cluster came in behind the cells, which showed that those runs measured the machine.
With CPU to spare, eager spilling was worse. These are single runs, so the thresholds deserve a search on a quiet machine.

## Ramps

A cell publishes its own course, so all routers agree. Letting each observer ramp a cell that it had missed was rejected: one router that was cut off would ramp all the others.
A router that has been out for 10 s forgets its course, and takes its siblings' if they have one. So only a cell that was out as a whole starts again from nothing.
A cell that was cut off from all others first counted as out. That was wrong if clients still reached it. With three regions at 80%, a cut of 20 s
was followed by a ramp, which sent that region's warm conversations to the others, cold. Requests were refused until the run's end, 30 s after the cut: 7.9% of all for a cut both ways, and 9.5% and 4.0% for one way.
Such a cell now counts as out only while no client uses it. With four workers in each region, and not twelve, a cut both ways and one of its outgoing packets then refused nothing, and kept the limits. The fault check had missed this, since its ramp takes 10 s and two of its cells have room for all.

Filling is a gate on each key and not a weight, since a cell alone in its region would get everything at any weight.

## Limits

| Option | Why not |
|---|---|
| One arbiter for the fleet | A distant round trip for each request |
| Fixed parts | One cell could not use a whole limit, and `open_requests = 1` has no parts |
| Telling usage after the fact | A burst gets the limit once in each cell |

So a cell may run ahead of what the others have acknowledged by an equal part of what is left. A request beyond that waits for one exchange, in place of a refusal.
In a partition each side has the whole limit. Reserving the unreachable cells' parts would cut tenants short just when a cell has died.

## The ledger

Only its tenants cross. Merging models too would let one cell's definition turn another's workers away, and their listings grow with the fleet.
A router that reaches no other cell serves after 2.5 s, since a survivor must be able to restart. The purge that it may lack is still pending.

## Faults

Three cells of two routers, 60 ms apart, took 2,800 paced streams of a limited tenant. Meanwhile one cell's packets were dropped for 15 s, two cells were cut apart, a router
was paused for 4 s, every router was restarted, and a cell was killed. None was refused, failed or wrong. That run showed that a cell which is reached through a third could not be drained, so the third now passes
its course on.

A test that grew quicker found another fault. A router that had not yet saved the end of a drain brought the drain back when its whole cell restarted.
Routers now save the highest edition that they have known, and ignore older drains.

### A cell that is cut off

The fault check failed three runs of four, because such a cell refused its largest tenant. I expected to need a new mechanism, such as a 503 that sends clients elsewhere.
But the requests that come back after 2 s of silence are a router's backlog, and "Take no router's backlog for an overload" had meanwhile stopped the door from shedding for those.
In three runs that cut a cell off twelve times, on a busy machine, none was refused with room. We did not run the earlier commit again to confirm that cause.
A cell that cannot compute its routers' cold conversations within ten seconds must still refuse them.

Two of those runs failed for faults of the check itself:

- It dated a kill from after its last signal. A request lost its first router 22 ms earlier, and its hit on its own first try had no excuse.
- It took two samples of a store, 0.55 s apart, as proof that it held a chunk between them. These stores turn over in 5 s. Both times, the twin store was seen to evict
  that chunk and regain it from a worker's spill at the same moment. No credit is now due for such blocks, which excuses 17 samples of 6,552.

## Measurements

On a machine with 170 runnable threads, one region of agents refused 22% of a load that it sustains on a quiet one. So the [figures](results/cells.md) are from a quiet one, with a few cores for each run.

- **Three cells against one cluster.** Both held all six steps up to 764 requests/s, one of them at 94% of its ceiling, and both failed at 791. That bounds the ratio below by 96.6%. Cells' extra wait at p99 was 0.29 to 0.86 s, against 0.24 to 0.57 s.
- **Agents have few requests in a second,** so single seconds break 0.5 s at p90 with no fault, and the strict measure of recovery never ends. With a cell lost, the whole run had 0.50 s at p90 and 1.6 s at p99. A control had 0.37 and 0.91 s.
- **A router's drain lasts as long as its longest answer,** which is minutes for agents. Replacing a region's 18 nodes took 426 s, and the load ended after 290 s of that. So the last nodes, which are workers, were replaced with no load.
- **A region lost at 60%,** with four workers in each and on the busy machine. Of 4,154 requests, 252 were refused: a fifth at first, 8% after a minute, and none after 268 s. Waits still broke the limits at 320 s.
  Short turns of 20 conversations that lived in a surviving region were never refused. Nine streams were refused when their clients resumed them there.
  Those prompts are cold, and have no priority, since any client could claim it with an old id. That is [still open](bugs/resumed_stream_is_new_work.md).
