# Streamed chats at full size, which are not yet run

**The questions that need many machines.** One machine carries about 6,000 streamed chats a second through 2,400 workers, with fast tiers that are a tenth of the size and not full. It cannot show:

- whether 40,000 a second are sustained with full tiers and 160,000 open streams;
- what routers then cost over a real network;
- whether the fleet recovers in 5 s from frozen workers, a killed router, a lost store or a starved router.

**Why they wait.** The targets for one machine were to be met first, and most are not: see [many cores](many-cores.md) and [a request's path](request-path.md). At 1.27 ms a chat, one machine already predicts 51 to 58 routers' cores against the aim of 48.

**The plan.** 32 machines of 8 cores for the workers, 8 small ones for stores, and 16 to 20 for a router and a generator each. With 8 cores a router that is past the [seven routers](many-cores.md) at which the index divides.
`bench/fleet/watch.py` records each host's cores and stolen time. The commands were tried on one machine, with six workers. From [the earlier runs](scale.md): start no step until every generator has checked its warm-up and made all of its steps.

**Still not run.** The final measurement still misses most of those targets. [Agents in three regions](three-regions.md) were run, and suggest that workers' machines need much more spare CPU than this plan gives them.
