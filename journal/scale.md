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

## Again, at c4edc3b

Seven routers refused nothing in two runs of three minutes. The eighth refused 1,550 requests in one episode of 5 s, and 10,305 in one of
19 s. Its machine hashed a quarter slower than its neighbour's, and no other router saw anything at those times, so I read it as a starved
host. That is not proved: a router's metrics do not say why it refused. A store's disk slowed to 20 operations a second, which had once
coincided with 446 refusals, left no trace this time.

A router restarted into 5,000 requests a second now answers 503 until it has the index, about 7 s, and then refuses nothing. Its waits stay
above the limits for another 7 s, while it works off what it was holding with an empty memo.

## Again, at 90e7356

Three runs of three minutes on one fleet refused nothing, with extra wait at p99 within 7 ms across routers and runs. The machines were new
ones, so this does not show that the cause of the earlier refusals is gone. Routers now count refusals by cause, so the next episode will say.
