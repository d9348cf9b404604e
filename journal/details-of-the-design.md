# Details of the design

These are the rules and constants behind [the architecture](../docs/architecture.md). The account of a request is that of a stand-in worker, in one cell.

## Terms

| Term | Meaning |
|---|---|
| Worker | A node that computes answers. It is a [stand-in](../docs/deployment.md#stand-in-workers) for a GPU, or a [bridge](../docs/engines.md) to a real engine such as vLLM |
| Block | The KV cache that the model computes for 16 tokens |
| Fast memory | A worker's own cache of blocks, also called the fast tier. The [store](../docs/store.md) is the slower, shared tier |
| Key | A block's name: 128 bits of a SHA-256 chain over the cluster, model, tenant, salt and every token so far |
| Record | A block's bytes and its digest. The digest also covers the block's key and its parent's, and is keyed by a secret that stores do not hold |
| Chunk | 64 blocks at an aligned position. Stores and work in flight are indexed by chunks |
| Credit | A router *credits* a node with a block when its index says that the node holds it |
| Lease | The 2.5 s for which a router trusts a node's credit after the node has answered a probe |
| Memo | A router's cache from the openings of prompts to their keys, so that it need not [tokenise](../docs/prompts.md#the-memo) them again |
| Cold prompt, turn | A cold prompt must mostly be computed. A turn is mostly cached, or adds little to a cached prefix |
| Job | One attempt at a request on one worker. A worker that declines a job *hands it back* to the router |
| Short job, long job | A short job has fewer than 2,048 tokens to compute, and is usually a cache hit. Any other is long |
| Lane | A worker's compute, which does one job at a time in slices of 8 ms |
| Pace | The tokens a second at which a worker computes or copies |
| Seat | Room in a worker for one answer that is being decoded |
| Pinned memory | The blocks that running jobs use, which cannot be evicted |

## How a request travels

1. **Keys.** The bearer key decides the tenant. The router turns the prompt into block keys, and
   [tokenises only what it has not seen](../docs/prompts.md).
2. **Lookup.** The index gives the workers that hold the longest prefix, and how much of the prompt the store holds. Workers' load reports
   add the chunks that are being computed or copied. Only nodes with a live lease count.
3. **Choice.** The router [scores](#the-score) those workers and a sample of the rest. If none of them can
   begin soon it searches the whole fleet, and then [holds the request](#admission).
4. **Job.** The router sends only what the worker should need: the keys from the last chunk that it holds onwards, the tokens
   that it may have to compute, and a plan. The plan says which blocks a peer holds and which the store holds. The worker asks
   for more of the prompt if it turns out to need it, and hands the job back if it is much busier than the router thought.
5. **Blocks.** The worker asks the plan's peer, then the store, and computes the rest. It waits for a slow store only if the router
   credits the store with the blocks. A peer that is still computing the blocks passes them on as it goes. A job does without peers once they have fallen 3 s behind their pace in all, in its own copies or in those that it waited for. The plan is only a hint:
   a chunk's first key decides which store holds it, so a worker can find it with no index.
6. **Answer.** The worker verifies the prompt's whole chain of records, from a first key that it derives itself. It then
   reads the blocks and sends tokens. If it fails, the router asks another worker for the tokens that are still owed.
   Between a stream's first tokens and its last, the thread that reads the worker's link writes each batch straight to the client. The request wakes only to check on its worker, or if its client falls behind.
   A thread that passes on over 2,000 batches a second wakes only every 4 ms.
7. **Saving.** The worker reports its new blocks, and writes them to the store at the end and after
   every 4,096 tokens, so that little is lost if it dies.

## The index in a large fleet

In a small fleet every router has the whole index. Once there are at least 960 workers and eight routers, the routers divide it between them.

- A prompt's first key, which covers its tenant and salt, puts it in one of 256 *partitions*. Three routers index each partition,
  chosen by rendezvous hashing, and workers send each router only the events of its partitions. Every router still hears every worker's load and indexes all stores.
- For a prompt in another partition, a router asks one of those three routers who holds it, which costs one round trip. If no answer has come after 50 ms it also asks the next, which is then asked first,
  and after 1.2 s the request [does without](#lost-credit). It trusts an answer for 1.5 s from the time that it asked. `/explain` asks in the same way.
- Routers tell each other which partitions they can answer for and how many workers they credit. A router that has just started, or that
  credits 2% fewer workers than another, does not rely on its own index and asks about every prompt. It does so from 960 workers on, even with fewer than eight routers.
- If a router is silent for 15 s, others take over its partitions. A router stops indexing a partition only once its new owners have indexed it.
- A partition that gets a quarter of all requests is indexed by every router. So a fleet that serves one tenant with one system prompt gains nothing from the division.

## Links in a large fleet

Every worker and store is linked to every router. In a small fleet a router probes each node on that link every 0.75 s, and the node answers there with its events, its load and an echo of the probe.
Each router also keeps a *trunk* to every other. It brings that router's traffic, its figures for operators, the partitions that it can answer for and its ledger's fingerprint, four times a second in one write.
What a request waits for, a [limit's verdict](../docs/limits.md#limits) or a lookup, has a link of its own.

Once there are at least 960 workers and three routers, a worker reports to all routers through one of them, its *relay*. More routers then cost it almost nothing.

- A router picks each worker's relay by rendezvous hashing, and sends every relay its clock's reading four times a second.
- The relay probes the worker with all routers' readings. The worker answers in one write, and the relay passes each router its part on the trunk within 25 ms.
- A relay changes nothing that it passes on. A lease still runs from the router's own reading, so a late relay can end credit and can never prolong it.
- A worker is relayed from its hello on. If its relay is silent for 0.75 s, a router probes it once directly and gives it the next. The worker first repeats its latest events, so relays that die, freeze or are cut off cost no credit.
- A worker whose relay's host stops acknowledging repeats its latest events on the routers' own links.
- It reports directly once its relayed echo is 1.25 s old. That costs several times as much, and would feed an overload. So once two relays' shares of the workers are direct, a router waits 6 s for the others.
- Jobs, repairs and snapshots stay on the worker's own link. An echo through a relay does not show that this link passes. So the lease also needs a TCP keep-alive there within 4.75 s, or behind a proxy a direct echo.
- Stores always report directly. They are few, and their large reports would hold up workers' echoes.

`--partition-from-workers` sets the size of fleet at which routers begin to relay, and to divide the index.

## Joining and recovery

A node has two links to each router. The *job link* carries prompts and tokens. The *stream link* carries events, leases and the ledger, and is read by a thread of its own. So no prompt or busy client holds up a lease.

- A node dials a router that is down twice a second. Once that router's host has taken the connection, the node waits for its turn, since a second dial would only add to the router's work.
- A peer that is silent for 10 to 12 s loses its links, and a stand-in its jobs. If its host still answers, it is only slow or paused. Both ends then keep the connections, and begin new links on them when it wakes.
- A stream of events outlasts its link. The next link goes on from the last sequence number, and needs a snapshot only if more than 128 KiB of events were missed. A replay that brings nothing is followed by a snapshot, which replaces all that the router knew of that node.
- While a fleet is linking, a router that has just started asks for no snapshot. It first meets the other routers, so that it asks only for its own partitions.
- A router asks for at most 32 snapshots at once on each of its index's threads, and only while live events are not waiting.
- Purges, removals, shares and definitions pass to every node at once. Other news of the [ledger](../docs/operations.md#the-ledger) is gathered, and a node passes it on only to a router whose fingerprint shows that it may lack it.

## The score

The worker with the lowest score wins. The score is the request's own predicted wait, plus the time that it would take from other requests.
Every term is in seconds, at the paces that the worker has measured.

| Term | Why it is there |
|---|---|
| The predicted time to the first token | This is the wait for the inbound link and the lane, the copy, the compute and the network delay |
| The time of any copy, which counts 2.4 times in all | Other users of the link lose that time too, and sessions should not move for small gains |
| Up to 2 s for how full the worker's pinned memory or decoding seats are | A prefix spreads to another worker well before its holder is full |
| On stand-ins, a price for a worker that verifies and reads over 6 million tokens a second, in proportion to the prompt | That work is in no queue, and one request never gains enough to pay for the copy of a very long prompt |
| On a stand-in that decodes late, 2.4 times the time that an answer of 500 tokens would lose beyond twice the median worker's loss | A slow host gets no streams. Its workers go on timing themselves while idle, so they return only once it has recovered. Nor do they relay, and a copy from them is priced at their pace |
| On stand-ins, 2.5 s on a worker whose memory an older request has [claimed](#admission) | Small requests would otherwise take whatever comes free |
| While many requests wait for the store, a penalty for every block that the worker would have to add | Fast memory is then scarce, and a second copy of a context would evict another session |
| For a short job, the short jobs that are queued there | The rest of its session will follow it to that worker. The queue counts for more if the job would have to copy |
| On stand-ins, the delay that the job would cause to longer jobs by going ahead of them | Long jobs then run at nearly full pace |
| A bonus of 3 s if the session's previous turn is still queued there | Any other worker would compute that turn again |
| On engines, the compute counts three times, and the delay to the other answers in the batch is added | A session that leaves an engine without its blocks is computed again, which holds up the next engine's sessions |
| On engines, up to 2 s for a new session, by how full the cache is of recent blocks and of the growth that is expected there | Its turns will follow it, and evict others. A request is new if little of it is cached, or if several prompts have parted where it does |
| On engines, a shared opening costs less on one that is far emptier than its holders | The sessions to come share that cost |
| On engines, 0.1 s for a turn that leaves its prefix | Equal engines' latencies differ by as much |
| On engines, 0.15 s for a copy from a peer | The copy holds up the peer's batch and evicts another session |

As a result, other sessions move away from a worker while it computes a cold prompt. A hot prefix spreads because a copy becomes cheaper
than the queue, and shrinks again as unused copies are evicted. Real engines copy blocks only with [a plug-in](../docs/engine-blocks.md). Without it,
a session leaves its engine only for a much shorter wait.

A cold prefix is computed once, even if many requests for it arrive together. Workers report long jobs to the routers at once. A long job also asks its router
after 10, 30, 70 ms and so on whether an older job has begun the same work, and if so takes the blocks from that job. Jobs wait only for older jobs,
so waits cannot form a cycle.

## Admission

A request waits in line at its router's *door* while no worker has room for it, or the best one's queue is longer than 0.7 s plus the request's own service.
A long copy also waits until the worker *grants* its link, which it does while at most 0.4 s of copies wait there, not counting far busier tenants'.
None of that refuses anything. A request is refused only at its [deadline](#deadline-and-failover), or in an overload.

### Fairness between tenants

A tenant's *usage* is the compute that it has lately had, over its [weight](../docs/limits.md). It fades in 16 s, or in 4 s while the tenant has nothing waiting.
The lower usage goes first, in line and at workers, which read it from each job. So tenants that queue share the fleet in proportion to their weights, and a busy tenant hardly delays a quiet one's hit.
When a cold prompt competes with a turn, the usage of all other cold prompts counts against it too, so that conversations which have begun go on.
A [resumed](../docs/api.md#resuming) stream ranks as a turn, and no overload refuses it before its deadline.

The last thirteenth of memory and seats is closed to *heavy* tenants, whose open requests' ages add up to
half of the mean or more. A router's oldest request that fits in no stand-in *claims* the emptiest one, and newer requests avoid it.
Batch work leaves free the memory that interactive requests are waiting for.

All of this goes by the whole fleet's traffic. Five times a second, each router tells the others of its 1,024 busiest tenants. A router that hears no other goes by its own.

### Overload

| State | Found when | Then |
|---|---|---|
| Full | A request has lately waited 1 s in line, or most workers have 2.5 s queued | Room goes to the first in line. Cold prompts enter at the pace of the compute that turns leave |
| Overloaded | Also, 2.5 s of work waits, and has grown for 2 s or stands, or another router sheds. A router's pause or start gets 10 s to clear | The line keeps 0.25 to 1.5 s of work, or 2 s more for tenants under their share. The rest is refused after 0.25 s, and a request that waits for a link or a seat after 0.75 s |
| Short of CPU | The median busy stand-in's answers have lost over 5% of their time for 2 s, waiting for processors that other threads have | Each router cuts its open answers by that loss, to no fewer than 32, and raises the limit while they are on time. A loss that three cuts do not cure is put down to other programs, and is allowed for up to 55% |

An overload never sheds work that has begun, a tenant with a minor part in the line, or one with a longer [`max_wait_s`](../docs/limits.md). It ends as it sheds less, or once the line is empty and nothing has joined it for 0.5 s.

A router that is short of CPU also has lines for reading, parsing and tokenising requests, which shed in the same way.
While a router turns some of a tenant's requests away unread, the others get 3 s for their turns and, over HTTP/2, their bodies, and that time counts towards their deadlines.
A thread that is behind reads only 512 new HTTP/1.1 requests before it serves its streams again. The wait to be read counts too.
While that backlog would take over 3 s, new connections are [turned away](../docs/api.md#limits) unread. Over HTTP/2, a busy router has a gateway keep its bodies until their requests are let in.
[The benchmark](../docs/benchmarks/shedding.md) shows what a router answers past its capacity.

### Congestion

Routers time pings on their links to workers. When most are delayed, a router limits its work in transit to what the links lately delivered in 0.25 s,
as TCP does, and the rest waits at the door. A delay of up to 0.8 s that remains when the links have drained is taken for distance.
After a cut, new requests also wait until the router's accepted streams have workers again.

## Scheduling

Stand-ins and bridges order their compute and their inbound link alike. They serve these classes in strict order:

1. Accepted answers that have lost their worker.
2. Requests that lost their worker before their first token, and a stand-in's half-computed prompts that are about to miss their deadline.
3. Other requests of interactive tenants.
4. Requests of batch tenants.

A stream that starts again because its client had stopped reading is in the class of its tenant's new requests.

Within a class, the job with the least work left goes first. It counts as shorter if others wait for its blocks, and ever shorter after 1 to 2 s, so that shorter jobs cannot starve it.
A job passes those of tenants with more usage once it has waited for about its own length, and 2 s at most. It does so sooner in an overload, and a short job passes a long one at once.
A long job also passes at once if the other tenant's long jobs together have more left to do than it has, and over 3 s.
Accepted answers may take a worker past its memory, by as much as the longest prompt there.
If one has found no room for 3 s, a stand-in hands back the streams that have run longest, so they all take turns. It keeps unstreamed answers.

## Deadline and failover

Each request has one deadline, which its router keeps: 9.3 s after its arrival or its last token, or 0.7 s less than its tenant's `max_wait_s`. The deadline is
extended by the time that the worker reports having spent on computing and decoding that request.

The router moves a job when its worker is lost, when the worker has said nothing about it for 2 s,
or when 2 s of work of more urgent classes has come before it. A job that has computed nothing also moves after 4 s behind its own class. If the worker answers its probes, the 2 s of silence begin only after the round trips that the prompt needs to reach it.
Unless its worker is lost, the job stays where it is until a better worker is found, so that a fleet which is slow all over
does not multiply its own work. The router prefers a worker that has answered its latest probes, since workers tend to fail together.
A stream also keeps its place on a silent stand-in until the next one sends a token, and goes on there if that wakes first.
A job on a stand-in that is short of CPU stays there, and also starts on a faster one. The client gets each token from whichever has it first, and pays once.
Together, the routers spend at most 5% of the fleet's time on such races. Where 100 or more workers are busy, they count that time, and price every copy, at those workers' real pace.
If most of those have under half of their pace, moves for silence come from the same budget. A job with half of its deadline left may still leave a worker that misses its probes.
A request at which two engines have failed is not sent to a third.

A stand-in is lost when its link closes. A bridge may link again: both ends count each job's updates, and the router begins the new link with its counts for the jobs that it still wants. The bridge sends the rest of those, and cancels all others.

## Lost credit

A lapsed lease says that a router may not credit a worker, and not that the worker has lost anything. So a router counts its leases, and tells two cases apart.

| The router finds | It concludes | Then |
|---|---|---|
| Some nodes are silent, and the rest answer steadily | Those nodes have failed | Their jobs and conversations move, as above |
| Many are silent or have just come back, and few answer steadily | The trouble is its own, or the network's | No job moves for silence, and no worker is avoided for it |

*Many* is more than eight nodes, and more than a sixteenth of all. A node has *just* come back for 2 s.

A lookup is *partial* while many nodes that probably live have no credit, here or at the router that was asked, or if the fleet has many nodes and no router answers for the prompt's partition.
A hit still goes to its worker at once. If no worker is seen to have all but 2,048 tokens of the prompt, the request waits, and looks again four times a second.

Neither wait lengthens a deadline. With 3 s to spare, a stream moves, and a request *guesses*: it takes the best worker that the router can see.
A router makes one guess a second, one more for every 16 requests that it places, and up to eight at once. A request that gets none is refused at its deadline.
A router that hears no worker at all still refuses new requests after 1 s, so that their clients can go to another.

## Fast memory

A worker's cache is a radix tree of runs of up to 64 blocks, and it evicts leaves. It learns while running how soon blocks
are used again, from their age, their number of uses and the length of the last answer. It evicts the run that is least likely to
save a wait. But a tenant that holds over a quarter of the cache, and more than an equal share, evicts its own blocks rather than those of a tenant with less than an equal share. Evicted runs go to the store, unless it has them.

Reading a long context back from the store can take over a second. These things shorten the wait:

- The worker computes the prompt's new tail while it loads the stored part.
- It loads the stored blocks from the last to the first. If the read would take too long and the lane is idle, it also computes forwards from the prefix that it holds, until the two meet.
  It never computes a part in the middle, which a real model could not do.
- Idle peers *relay*: they read the store for it and pass the blocks on. That helps because a worker can copy from peers twice as fast as it can read the store.
- A client can [give notice](../docs/api.md#notice-of-a-turn) of a turn, so that its context is read beforehand.
