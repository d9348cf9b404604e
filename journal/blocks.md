# Naming, finding and checking blocks

## The problem

A router should send a worker only the end of a 200 KB prompt. The worker must still find the rest, and
prove that it is this tenant's and this prompt's, with little memory: twice its blocks' bytes plus 20 MB.

## Options

These were weighed by arithmetic. Only the chosen one was built.

| Design | Cost |
|---|---|
| Send every key | 36 KB a request, only 4 to 5 times less than the prompt |
| Send the last key; the worker keeps a table of single blocks | 6 MB a worker, and 19 GB to simulate 2,400 |
| **Runs that never cross a 64-block boundary, found by their first key** | Up to 63 more keys a request, and a table entry a run |

The same boundary gives the store its unit of placement and routers their coarse index of the store and of
work in flight. One type, `Span`, serves router, peer and store.

Matching only whole chunks in the store would have been simpler. It would also lose 32 blocks on average at
the end of each read, more than a request's whole never-seen part, so stores match block by block.

## Checking

A digest covers the block's key and its parent's. The worker checks from a root that it derives from the
tenant, so a router's mistake can name another tenant's blocks and still get no answer from them. The parent
is free: with it the message still fits in the same number of SHA-256 rounds in both profiles.

A damaged block is dropped with all that follows it. Repairing it in place would save a little, and would
make holes, which nothing else in the worker has to know about.

## What I missed

Indexes hold 64 bits of each key. I first left keys public, reasoning that a short hash cannot make an answer
wrong. It cannot, but about 2³² hashes would find two sibling blocks with one short hash, and a worker that held
both would lose its credit for every tenant. Keys are now seeded from the cluster secret.

## Computing a prefix once

| Option | Why not |
|---|---|
| The store as a lock | It is down when it is needed most, and a lock for each chunk ping-pongs between shards |
| Pending ranges in the event stream | Sequence numbers and repair for something that lasts two seconds |
| **Claims in the load report, and the job asks again** | Twins that arrive together both compute for about 10 ms |

Waits go only to a lower rank, which is the router's wall clock at arrival. Skew can cost a duplicate, but
cannot close a cycle. Within a worker the lowest rank leads for the same reason: letting the first arrival
lead would have allowed a cycle through a local follower.
