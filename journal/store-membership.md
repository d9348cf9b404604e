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
- **SIGTERM cannot tell a removal from a restart.** Copying is right for a removal, and keeps the hits during a restart. It costs the other stores some of their coldest blocks if they are full, so `--handover-s 0` turns it off. Stores that leave together refuse each other, so stopping a whole cluster takes no longer than before.
