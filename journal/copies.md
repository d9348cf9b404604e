# Copies of stored blocks

## The problem

A context's chunks are spread over all stores, so losing one store of four left holes in 86% of recorded agents' contexts. At 70% of the sustained load, workers then computed 6.8 million tokens again in two minutes, against 1.8 million with no fault. A lost cell is worse: its conversations arrive wholly cold at cells that have just gained half as much load again.

Every timing below is a single run, with the whole cluster and its client on three cores of a busy machine. Trust the counts of tokens more than the waits.

## Plans across holes

A router's plan ended at the first chunk that no store held. It priced the rest as compute, and named no relays for it. Now `Plan::past_holes` lists the later runs. It is a new field, so `store_to` keeps its meaning for bridges, which can only load a prefix. The search gives up after eight missing chunks in a row, which bounds what a cold prompt pays.

A worker usually reads backwards, to meet its lane. With holes it reads forwards, because a hole can be computed only from all that comes before it.

By itself, this takes a context of 71,680 tokens with one early hole from over 0.9 s to under 0.55 s, on a simulated clock. We had hoped that it would also soften a store's loss. With one store of four it does not: 6.9 million tokens and a p90 of 1.05 s, against 6.8 million and 0.88 s in an earlier measurement. A quarter of a context takes longer to compute than the rest takes to read.

## Who writes the copy

Only the last was built.

| Design | Verdict |
|---|---|
| Workers write twice | Doubles the load on their outbound links, and cannot repair |
| Parity over three stores | Stripes would have to grow, branch and be evicted together |
| The home forwards each write | Needs one more mechanism for uses, and one for repair. A lost write detaches all later ones of its chunk |
| The home offers what workers have touched, and sends what is lacking | Chosen. One exchange makes the copy, keeps it fresh and repairs it |

The copy lies on the store that would be home without the first one's host. So readers need no new list. A store knows hosts only by their advertised addresses, which is why the chart keeps such stores on different nodes.

A whole chunk is offered by its hash, in eight bytes. That says nothing of a part, so a first draft would have sent a chunk's earlier runs again whenever a turn completed it. What is not found is now offered again by its keys.

The roofline is one more write of each new block, and a test holds the bytes to that. Agents write 3,100 tokens a second for each worker. With a real model's 130 KB a token that is 400 MB/s, so such a fleet must raise `--copy-bytes-per-s` to what its links can spare. The default is not tuned.

The budget first charged each step before its wait, so an exchange that gave up after ten seconds left its debt behind. An independent test (by a model) overloaded 16 stores that had 1 MB/s each and kept eight copies of an engine's blocks. After 20 s they sent 0.07 to 0.6 MB/s. A step is now charged when it is sent, and they hold 1.0 MB/s.

## A repair must not evict

Blocks that a worker has just used are the newest anywhere, so their copy evicts like any write. A repair sends blocks of any age, and the stores share no clock by which to compare them.

| Repaired blocks are | Verdict |
|---|---|
| Ordinary writes | Two full stores would push each other's newer blocks out with their own oldest |
| Provisional, as in a handover | They become ordinary after ten minutes, at the fresh end of the queue |
| Put in free room only, at the old end of the queue | Chosen. The most recently used go first, so they also end up in the right order |

So a full cluster repairs a context when it is next used, and not before. For the same reason, a leaving store's offers no longer count as uses. With copies the others hold nearly all of them, and each restart would have turned their queues upside down.

Blocks that name no tenant are never copied, since they may be a purged one's. A store answers an offer of a purged tenant's blocks as if it had them, so a store that has missed the purge sends none.

## Silence

A killed process closes its links, and readers already turned to the next store for that. A machine that loses power closes none.

- **Stand-ins.** Asking the next store for every late chunk would double the traffic of a congested network. So a job asks it for one block, once, and turns to it only if that comes first.
- **Bridges** already searched all stores, but a frozen home used up the whole deadline first. The search now has 50 ms of its own, and a store that was silent is asked last for five seconds.

## One copy or two

24 workers, 129 recorded sessions each, one of four stores killed. The figures cover the next 120 s. One copy of every context takes 3.9 times the fast memory.

| Disk, in fast memories | Copies | Computed again, 30 s before the loss | After it | Extra wait p90, p99 | Limits broken for |
|--:|--:|--:|--:|--:|--:|
| 16 | 2 | 1.3M | 1.8M | 0.39, 0.88 s | 0 s |
| 8 | 2 | 1.3M | 1.7M | 0.39, 0.91 s | 0 s |
| 4 | 1 | 1.3M | 6.9M | 1.05, 2.8 s | 30 s, and at p90 over the whole run |
| 4 | 2 | 2.7M | 8.9M | 0.57, 6.4 s | Throughout |

No turn was refused. With another seed and the store frozen instead, two copies gave 2.1M tokens, 0.41 and 1.01 s, and kept the limits too.

With room for both, the loss does not show. Without it, two copies are worse every day than one copy is on the day of a loss. A store in service is always full, and [halving it](../docs/benchmarks/store.md#how-large-a-store-agents-need) triples the extra compute. So the default is one. `up` multiplies its default size by the number of copies, as far as the disk allows.

## Copies in the next cell

A store does not know which conversation a block serves, and one block may serve many. Again only the last was built.

| Design | Verdict |
|---|---|
| Each cell copies to one partner | The partner would get all of a lost cell's load |
| Each cell copies to all others | The disk grows with the number of cells |
| The cell's name travels with the job, the write and the run | Touches workers, bridges and the format. A shared opening is written once, so it would reach only one cell |
| After each turn, the router names the prompt's chunks to its stores, with their places in the next cell | Chosen. Stores run the same exchange, and know nothing of cells |

It costs eight bytes a chunk from the router, and an offer from the store. The order waits for up to a second so that the worker has saved the blocks. If it has not, the next turn makes up for it, and a conversation that has no next turn keeps a partial copy. An engine's last, partial chunk is seldom copied, since its blocks do not end where the prompt does. When a cell is lost or added, conversations are copied afresh only at their next turns.

Three cells, one killed at 60% (`bench/run sustained --lose a- --up='--cells a,b,c --cell-copies'`):

| Traffic | Refused | Recovery |
|---|--:|---|
| Editors, 12 workers, 230 requests/s | 0 of 13,667 | 4 s |
| Agents, 24 workers, 110 made-up sessions each, first version | 0 of 2,666 | Waits of 5 to 10 s recurred for 99 s |
| The same, now | 0 of 2,666 | No wait over 3 s after 8 s, and p90 back at its earlier level after 15 s |

The first version copied only to the best cell but the serving one. For a conversation that had spilled, that is its home. But only the home remembers a spill, so when it died, half of its spilled conversations went to the one cell without their blocks. They are now copied there too, which took the whole run's p99 from 3.2 to 2.3 s.

The agents do not meet the strict measure of recovery. A second has only 19 turns, and many seconds break 0.5 s at p90, before the loss as well. The whole run's p90 is 0.53 s. We ran no control without copies.

## What the fault check found

`bench/run faults --cells` kills, freezes and drains a cell, loses a disk, purges during a partition, and cuts cells apart in five ways.

- A stream that changed cells reported the second cell's cached tokens, against its own header. The first router now passes the count on.
- A request that is sent to a second cell can hit the copies of its own first try. The check already excused that within a cell, if the router had counted a lost attempt. `cell_retries` is that count between cells.
- The check expected every router to credit every cell's nodes. That was its own mistake.
- In the first of two runs, a cell that could hear no other refused 10 requests of its largest tenant, as over its share. Its three workers had to take cold whatever its own routers received, and were offered 84 to 101% of their pace. The other cells had room, but out of its reach. The check counts that as a breach. The second run had none, though nothing had been done about it. [Later runs](cells.md#a-cell-that-is-cut-off) had none either.
- **Open.** An independent run (by a model, on a debug build) kept every promise but that one. It refused 3 of 27,862 requests in the first second of a cut between two cells. A frozen cell had woken three seconds before, and refusals had not ended since. The clients were 1.3 s behind, so the machine may have been short of CPU. The cause is not established.
