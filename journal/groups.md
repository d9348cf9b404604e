# Several bridges before one set of engines

**The problem.** One bridge for many engines is one process whose loss takes them all, and it has one core.

## Who has which engine

| Option | Why not, or why |
|---|---|
| Kubernetes' Leases | They need an API server that is up and a right to write, and do nothing for a plain list |
| A number for each bridge | Nobody takes over |
| Every bridge serves every engine | Each queue would see a third of its engine's load, at three times the idle cost |
| One worker's name as a lock, since routers refuse a second | The next bridge could not join until the last had drained, which may take minutes |
| **Rendezvous hashing over the bridges that routers have lately heard** | Chosen. Bridges need no port, and routers decide and save nothing |

Only the last was built. Silence is counted in rounds that a router has answered, so a router's restart or a bridge's own pause moves nothing.
Bridges may disagree, and then two serve one engine. That is how every planned hand-over goes, so it had to be safe anyway.

## Isolation

A takeover is a restart that no operator has seen, and a restart used to be the operator's word that the caches were empty.

- The first tenant was already on routers' disks, by weights.
- Two bridges with different `--tenant` would have passed a full cache from one tenant to the other. The group's flags are now one more claim in the ledger.
- That an engine has leaked, or has served several tenants, is passed between the bridges. An entry in the ledger for each engine was the first idea. But every worker has a copy of the ledger, so that grows with the square of the fleet, and could never be cleared.
  The price is that it ends with the group's last bridge, as it did with a lone one, and that the last quarter of a second's news can be lost.
- An independent test (by a model) found a gap between those two. An engine that passed its trial left no record of its one `--tenant`, so a successor with another, which then saw a cache behind it, served the second. Bridges now pass on a digest of the first tenant too.

## The cache

A new bridge reads the engine's replay. Where that does not reach back, a lone bridge draws new salts, which makes its credit exact and the engine cold. A successor keeps the salts, and credits prompts as they are served again.
**That keeps the blocks but not the routers' knowledge of them**, so sessions scatter in a large fleet, as they do for engines without events. Two ways to keep that too were not built:

| Option | Obstacle |
|---|---|
| Routers give the successor what they had | Their index keeps fingerprints, from which hashes cannot be had back |
| The next bridge in line follows the events too | It doubles the mirrors, and helps neither a new bridge nor an engine without events |

## What the tests found

- **Sessions left engines that had just been taken over**, though their credit was back: about 5 of 40, and none two seconds later. The likely cause was a latency measured while other engines' trials were running their cold prompts. A successor now inherits that trial's verdict, which also spares the cache 0.8 s of random tokens. The unchanged test has passed since.
- **A second tenant got a 503 in place of its 403**, in 10 of 48 runs. The lost bridge's worker had offered the engine to "the first to come", and routers waited for that name to return. A first guess at a reproduction passed, and the routers' ledger then showed the cause. A load now names its engine, so the successor counts as the same worker.

## Cost

1,000 idle engines took 1.04 cores. A profile showed no hot spot, but each engine's nine loops were all polled whenever one timer was due. Polling only that one gave 0.95, and stopping two timers of ten a second gave 0.83.
These are single runs on a busy machine. Asking engines less often would save more, but the promise of five seconds rests on those intervals. [The benchmark](results/router.md) has the rest.

## Why a takeover lost hits

The new bridge tries an engine's salts again before it sends a request, and meanwhile called the engine stalled. Routers then took its sessions to any cold engine, although they credited it in full.
That showed in 3 of 14 takeovers on crowded cores. Sessions now wait for the first 2 s of that trial.

## The rules in detail

| A bridge | Its engines |
|---|---|
| Joins | It takes its share. The earlier bridge serves each until the new one does, and then finishes its answers |
| Gets SIGTERM | The others take them in the same way. It waits up to 5 s for that, and then drains |
| Dies, freezes or loses every router | The others take them after a second if it died, and otherwise two. Each serves once it has passed its trial again, within 5 s unless it is slow. |

An engine keeps its salts, so its cache still hits. Its new bridge reads what it holds from the replay of its events.
If it has none, or has published more than `buffer_steps` batches, routers do not know what it holds until it serves that again, so its sessions may move to other engines.

Routers save the group's `--tenant` and `--tenant-id`. A bridge of that group with other values serves no engine that has one tenant.
