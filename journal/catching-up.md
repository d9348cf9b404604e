# When a router may serve

**Problem.** A router served as soon as it started, whatever its folder held. With an empty or old one it took removed keys until some node brought the ledger, and cached blocks that a late purge then erased. Yet it must not simply wait for every member, since one dead store would then stop the cluster.

**Decision.** Two rules replace a vote. A command is confirmed only once every listed disk has saved it. So any one disk that has been listed all along has every confirmed command, and a starting router needs the word of just one.

| The router's folder | It waits for |
|---|---|
| Is listed | Any other listed member. At first that was for 2 s at most, [and is now for as long as it takes](bugs/restored_router_serves_alone.md) |
| Was struck off as it stopped, is known to be outdated, or is empty | Any listed member, for as long as that takes |
| Any, once it has a ledger that lists nobody else who could speak | Nobody |

## What a lone router can know

Two histories give a router the same facts. In one, its folder is current and the only store is dead. In the other, its folder has come from a backup, and the store, which has a later removal, is down. We first had it serve in both, after 2 s. It now waits in both, since a removed key that works is worse than a 503.

An empty router that has only a worker's copy knows of the members which that copy lists, and no others. If the worker was cut off before a store joined, nothing tells the router to wait for that store.

That remains a limit. It needs a lost or restored router folder, and the nodes that know better out of reach.

## Options

| Option | Outcome |
|---|---|
| Any node's copy is enough for an empty router | Not taken. Commands do not wait for a worker that is cut off, so its copy may lack a removal that a listed store has |
| Every router strikes itself off as it stops, as before | The only router could then not restart while its store was dead. Letting it serve after 2 s anyway would be wrong if another router had run meanwhile. So the last router stays listed |
| A router's former disk must speak too | Not taken. A lone router that lost its volume would serve nobody until an operator came, though its workers have the ledger |
| Tell a restored folder by its files' inodes or times | First left untried, as the kind of inference that this change removes. [Added later](bugs/restored_router_serves_alone.md), since a mistake only makes the router wait |

**A wrong first design.** A stopping router struck itself off if its ledger listed another, and looked again after telling the rest. The random histories broke that at seed 27,897 of the first 30,000. Two routers each counted on the other and missed each other's strike. A third, which had stopped earlier, then heard from a worker that nobody was listed, and served without two confirmed commands. An independent test (by a model) found its other half at the same time: a router counted on one that had been killed, and then could not restart.

A router now first ceases to say that it stays. It then strikes itself off only if another, asked at that moment, says that it does. So no two can count on each other.

`up` with fewer routers than last time would wait for one that it does not start. It holds the lock on the folder, so it gives the first router the others' ledgers and strikes them off before anything runs.

A router that is behind gives its ledger to no worker or store, saves nothing and talks to no other cell. Otherwise it could save a worker's stale copy, restart, and take that for its own listed folder.

## Random histories

`crates/control/tests/histories.rs` runs the real ledger and these rules on three routers, two stores and a worker. Nodes start, stop, die and are cut off. Their folders are wiped, swapped, cloned, put back from backups or brought from another cluster with the stamp replaced.

The oracle allows no miss in a history that replaces no folder. In the others it allows one only if the router was told of no silent disk that has the command, rests on a backup, or was known only to folders that have been lost. It then judges that history no further. It also requires that the cluster recovers once the operator has done what the messages say.

The first run of 30,000 had three breaches. One was the wrong design above. In one, a router's listing had reached only another router, whose folder was then wiped, so later commands did not wait for it. It restarted alone and served after 2 s. Without a quorum that cannot be told from a dead cluster either, so the oracle now excuses it, and [the open bug](bugs/restored_router_serves_alone.md) says so. In the third, the model's operator had not followed the message about an unsealed store.

A run of 100,000 after that had four more, of which one was traced. A new router had reached only a store, and was then cut off. That store was wiped and forgotten, and with it went the only record of the router, so a command was confirmed without it. A router cannot wait until every member has heard of it, since one dead node would then stop it. The oracle had excused that only after the loss of a router's folder, and now does after a store's too. In return it no longer excuses any miss by a disk that the confirming router lists.

That stricter rule at first reported eleven breaches. Three were traced, and each was a spare copy of a router's folder, which has no blocks and does not serve. With only serving routers counted, 100,000 histories had no breach, in 296,354 confirmed commands and 572,888 starts. The oracle excused 1,075 of the histories. The tests run the first 1,000.

Six planted flaws are each caught. At first one was not: saving while behind. It shows only when a router's ledger is moved away and its stamp stays, which no history did. That step was added. Since a router no longer serves on its own folder's word, 20,000 histories miss that flaw again, so it has a written history, in which the router misleads another.

The model treats a link as one atomic step, so it says nothing about races inside one. The id checks themselves are in `node`, and are tested on real processes in `tests/clusters/test_identity.py`.

## The crate

`control` has the rules for believing, catching up, listing and confirming. The ledger's data stayed in `core`. Messages on the wire carry it, and it is built from `core`'s keys and models, so moving it would have split `core` in three for no gain in what can be tested.
