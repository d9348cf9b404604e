# The test of the chart's upgrade missed its cache hit once

**Found by** a run of `.ci/run` on 9a6792b4, in `test_the_pods_serve[upgrade]`. No request had failed, but the last one did not report its 624 cached tokens. The test printed nothing of that answer, so the cause of that run is inferred.

**Cause.** The test's. It asks for the cached prompt as soon as its four clients' streams have ended, when a router's last report of the engines' load can still have them. Four answers on the engine that holds the prompt cost about 0.12 s in its score. To compute the 640 tokens elsewhere costs 0.19 s, less a lot of up to half of that which idle engines draw. So the router sometimes chooses an idle engine, as it is meant to.

**Evidence.**

- About 130 more runs of the upgrade and the rollback did not fail, so the four clients are seldom on that one engine.
- Cached prompts that were sent beside the load all through twelve upgrades missed in 21 of 4,270 tries. Each time `/explain` had just given the right holder and all 640 tokens, so no credit was lost.
- With four streams placed on the holder on purpose, the next request missed in 13 of 164 tries. After a wait until the router saw no job, it missed in none of 177.

**Fix.** The test waits until both routers see no job, and then asks once, with the same assertion. It also prints the answer if that fails.
