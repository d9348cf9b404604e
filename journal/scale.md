# What broke on the way to 40,000 requests a second

Routing itself needed no change: seven of eight routers held their share in the first three-minute run.
Every failure was at the front door, where a router and its generator share eight noisy cores.

| Run | What happened | Cause | Change |
|---|---|---|---|
| 1 | One generator fell behind and never finished | It opened 12,000 connections to one address and spent seven cores in the kernel, most likely searching for ports | At most 8,192 connections a router. The wait for one counts against the router |
| 2 | Five routers refused from 0.05% to 7.6% | The refusals tracked stolen CPU, and no worker was full. The likely source is the 3 s limit on waiting for a tokenising thread, which yielded its core between pages. The router was also held to 4 threads | No yield, and all cores. Both changed at once, so neither is proved |
| 3 | Sustained | | |

A fault run in between is void: three generators were given too little time to prepare, so it offered 25,000/s.

**A wrong lead.** Single shards showed 1.06 to 1.08 times the never-seen tokens computed, and I looked for duplicate
work. The simulator would not reproduce it with any delay. A cold prompt that one router refuses is computed for
the next request, on another shard. With no refusals the ratio was 1.00.

**Checking is the slow part of the full profile.** Each of 28 generators recomputes every prefix that it touches, so a
one-minute run took nine minutes to check. Sharding the check by repository would divide that.

## What is next

- A new router's empty memo. It could warm from its peers, or report ready gradually.
- One lock covers a model's pool of workers, and is the likely reason that decisions slow at 40,000 a second in
  one router (stream-cost.md).
- Load reports reach every router from every worker. At 10,000 workers that is 200,000 a second each.
