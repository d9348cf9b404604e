# Draining one worker

SIGTERM drains a whole node, so one engine of a bridge's list could not be taken out, and a supervisor's restart put any node back.

Only the last was built.

| Who holds the order | Why not, or why |
|---|---|
| The worker, told through its admin API | A restart forgets it, in the middle of the maintenance. The command needs every worker's address and token |
| Routers, in the ledger, and they stop choosing it | A router that is cut off goes on sending. "No work" needs every router's count at one moment, and a bridge would not know to move its streams |
| **The ledger, and the worker refuses** | Its own report counts all routers' jobs, and once that says *draining* and 0, nothing can add one. It is the flag that SIGTERM sets, so routing, moving streams and `status` needed no change |

**No restart ends a drain.** A machine that is being repaired reboots, and must not take work between two reboots. The cost is a drain that is forgotten, which `status` shows.

The ledger's members are sealed by a digest that stores keep on disk, so a new table would have broken every saved seal. The orders share the table of
drained cells, under `CLUSTER/NAME`. No cell's name has a slash, and each cell has its own cluster id, which a worker knows though it does not know its cell.
Neither the wire nor a stored format changed. A name that was ever drained keeps its entry.

An engine of a group has another name at each bridge, so it goes by the id that the group shares. That id was a hash of the URL, and two hosts' `127.0.0.1:8000` would have been drained together. It now covers the host.

## What a lasting drain broke

- A resting bridge is not ready. A drained one would have held up a rollout for ever, so `/ready` ignores the order.
- `up` waits for an engine that serves, so it could not have been started again to undo the drain. We foresaw that for engines, but not for `--cells`, where a test waited 120 s for a cell whose only worker was drained.
- A bridge's report left quiet tenants' jobs out of its seats, and so could say 0 too soon. While it drains it reports all of its jobs.
