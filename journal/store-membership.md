# Stores that join and leave

## The problem

A chunk's store follows from its key and the list of stores. When a store joined, workers asked it for its share of the chunks, which still lay on the others. Routers credited those chunks, and workers computed them. When a store left, its share went with it. With one join and one leave in 50 s of `working-set` traffic, release 0.1.0 computed 6.0 times the never-seen tokens and refused 28 requests.

## Options

Only the chosen design was built.

| Design | Why not |
|---|---|
| The router's plan names each chunk's store | Every job's message grows, and a router with no index could not do it |
| A worker that misses asks the next store in order | The old home may be any number of places down the order. Relays would need the same logic |
| Stores only move chunks | Hits are lost until the move ends, which takes minutes for a large store |
| Stores only look on each other | Partial chunks are never found, old stores stay full, and a store that leaves still takes its blocks |

So stores do both. A worker asks for a credited chunk by its chunk hash. A store that lacks it asks all the others, at a dozen bytes a chunk, and passes the answer on. Uncredited reads, which nearly always miss, are not passed on. Workers needed no new logic. Three seconds after the list settles, each store sends away what belongs elsewhere. The same run now computes 1.29 times the never-seen tokens, against 1.32 with no change. 1.2 million blocks moved in under a second on one machine.

## What needed care

- **A store keeps only four bytes of most keys**, but the receiver may have cut the same chunk into other runs, and needs a key at each of its own cuts. Runs are therefore found by their parent and those four bytes, and the other four are compared when both sides know them.
- **A run stays for a second after it has moved.** Otherwise a read could miss at the new home, and then at the old one.
- **A store that leaves closes its routers' links a second before it stops answering.** Workers take that long to hear, and their reads would miss meanwhile.
- **Stores that leave together refuse each other**, so stopping a whole cluster takes no longer than before.

## A restart looks like a removal

SIGTERM cannot tell them apart. At first the copies were ordinary writes, and we thought that they would cost the other stores "some of their coldest blocks". In fact each copy was newer than everything there, so a rolling restart of two stores at 90% lost 44% of all blocks. No test had restarted a full store.

| Design | Verdict |
|---|---|
| No copying unless an operator asks for a removal | Loses hits during every restart, and breaks the documented way to remove a store |
| Copies take free room only | A store in service is always full, so nothing would be copied |
| The colder block gives way, whoever's it is | Right for a removal, but a restart still costs each other store its colder part |
| Copies are provisional, in free room and a tenth beyond the size | Chosen, and the only one built |

A tenth is what the disk allowance already had to spare. The most recently used runs go first, since they are what the next minutes will ask for. Removing a store from a full cluster now keeps that tenth of each other store's size, where it used to keep the leaver's blocks at the others' cost.

Whether a run is provisional is not on disk. In a rolling restart a store may therefore come back with 110% of its size, and evicting at once would take its own oldest blocks. So a store keeps all that it finds until it has sent away what belongs elsewhere. The same rule saves the blocks when `up` divides one size among more stores. It also exposed that a crash brought back a second's evictions, 40% of a small store in the benchmark's churn, so evictions are now noted on disk after each segment's worth too.

That rule was not enough. We had assumed that whatever lay beyond the size belonged on another store and could be sent there. But the copies from a store that was removed, or is still down, belong where they are. The fault harness's short plan removes a store two minutes before its rolling restart, and twice lost 128 and 256 of about 215,000 watched blocks. Its logs showed a store of 150,000 blocks opening with 163,971, and a few seconds later it evicted down to its size. Most of what went was older traffic, which the check does not watch, so a loss of thousands showed as a hundred or as none. We had suspected moves in progress and unsynced writes, and neither played a part.

| Design | Verdict |
|---|---|
| Mark provisional runs on disk | Needs a new kind of head, and another write whenever a run is adopted |
| Keep the excess for good | The store would never again have room for another's copies |
| Each new block also evicts one block of the excess | Chosen, and the only one built |

So an idle store deletes nothing, and a busy one is back at its size after a tenth of it has been written. Only an excess of more than a fifth is evicted at once. Copies and a crash do not leave that much, so it means that an operator has lowered the size.

Moving now has two steps: copy, and then ask the other store to keep the runs. It answers after a sync, and only then is the original deleted. Before, a second's wait stood in for that, and a store that was too small evicted the first runs of a move while the sender deleted them all.

A move evicts nothing either. Our first version let the runs that were kept push out the coldest, as a direct write would have. But what did not fit in one pass then waited for the next change of the list, so a later restart of any store set off evictions. Now it stays where it is, is found there, and reaches its home when a worker next evicts it.

## The rules in 0.2.0

**To add a store, start it.** Three seconds after the list of stores changes, each store sends away the chunks that now belong on another. It deletes its copy of a chunk only when the other store has that on its disk, and keeps what the other has no free room for. A store that is asked for a chunk which routers have indexed, but which it lacks, fetches it from the others. So until a chunk has moved, only a prompt's last, partial chunk can be missed. Stores must be able to reach each other's `--advertise` addresses.

**To remove or restart a store, send it SIGTERM.** It copies its blocks to the stores that stay, the most recently used first, and serves until the workers have stopped asking it. A chunk goes to its new home, or else to any store with room. A worker or bridge that still asks the store as it exits asks the others instead. A store that has stalled, or whose disk is failing, is asked until it answers. Copying ends after `--handover-s` (default 20) or when the others are full, and the log says how many blocks were left. Allow a second for each million blocks, and give your supervisor 12 s more than the flag, as `quillpath up` does. With `--handover-s 0` it copies nothing, and its blocks are computed again if they are needed while it is down, as they are after a crash.

The copies are *provisional*: they evict nothing. They take a store's free room and up to a tenth of its size beyond that. Engines' blocks take only free room, because the disk allowance has nothing to spare for them. A store that leaves keeps its own files, so if it returns the copies are dropped, and every store holds what it held before. A store that restarts while it holds copies keeps them and all of its own blocks, until new blocks need the room. A copy that a worker uses becomes an ordinary block at once. When the list of stores has not changed for ten minutes, the rest become ordinary blocks, and the others evict down to their sizes. To keep all the blocks of a store that you remove from a full cluster, add its replacement first. A chunk lies in one store, so with engines' blocks a replacement of just the same size can lose up to a chunk for each store that stays. Make it that much larger.
