# A tenant is declared, and never inferred

## The problem

Routers worked out who held a name from the edits that they happened to see. After four rewrites, the last of them [the trail of claims](holders-trail.md), 27 of the README's 87 known issues came from that.
It cannot be cured, because different intentions give the same edits: "A, AB, B" is a rotation, and also a hand-over to a guest whose revocation no router read.

It was slow too. A tenant's first request added a holder to the ledger, which every router then traded with every node. At 300 workers first requests cost five times the CPU of second ones.

## The design

An entry's id follows from the entry as it is written ([the file and its commands](tenants-file.md)). A cache follows from the name, the id and the name's purges. The ledger keeps two facts that only grow:

- **Each name's purges**, as a count for each router's process. A cache belongs to exactly one such set.
- **Closed ids.** Routers refuse their keys, and nodes their blocks.

An engine cannot erase, so the ledger also has a nonce, which goes into engines' salts and no longer into block keys. Losing every ledger then turns only engines cold.

A model of the design was checked before any code was written. These are its failures in 2,000 histories:

| Option | Failures |
|---|--:|
| A purge raises a counter | 95. A router with an empty folder picks a number that a late store has passed |
| A purge takes the clock's time | 25 |
| A purge names an id, not a name | 843. It misses the name's earlier default ids |
| No closed ids | 437. A router whose file lags refills the cache |
| A name that leaves the file is erased | 1,300 |
| No nonce for engines | 165 |
| The design | 0 |

The change took 5,900 lines out of the crates and put 2,300 in, tests included.

## What the model had not covered

**Who draws the nonce.** In the model a bridge drew one if it had heard of none. Bridges that start together would each draw their own, and each would lose its engine's cache at its first restart. So routers draw it, with the time, and the oldest wins.
A bridge follows the ledger until it has given out its first salt, and reads its engine's past again when the nonce arrives. A wrong clock can only turn an engine cold.

**A change of secret.** A store that missed a purge must still erase those blocks under the next secret, and another cluster's disk must erase nothing here. With declared ids both clusters gave a tenant the same generation.

| Option | Outcome |
|---|---|
| Merge every secret's facts | A staging disk closes production's ids |
| A router carries its folder's purges over to a new secret | The same for a router's folder, unless it guesses whether the cluster has begun |
| Give the promise up | A weaker promise than the last release's |
| Until its first purge, a name's generation stands for the cluster | Chosen. It needs no state, and changes no block key |

We wrongly took the generation for a mere label. The names and digests of engines' blocks cover it, so every engine block of 92908b1b would have missed. A tenant now carries the old form too, as its *seal*.
What is left: blocks that an earlier release wrote look the same under every secret, so a missed purge does not reach them after a change of secret. `tenant prune` or another purge does.

**Going back to an old secret.** A purge was written only in the book of the secret in force, so a restore and a return to the old secret undid it. It is now written in every book that the router has. A cluster that never saw this one's folders still erases nothing here. If no node had the old book at the time, the purge does not reach it.

**A removal, and then a new secret.** The removed keys worked again wherever the entry was still listed. Routers with new folders and a store with an old one see just the same whether the secret has changed or the disk is foreign, so one of the two must lose.

| Option | Outcome |
|---|---|
| The nonce names the secret that its router's folder had | One router with an empty folder reopens the keys |
| Count removals that are older than this secret's nonce | A staging cluster is usually older too, and it asks a clock |
| Close the id under every secret | A foreign disk costs a tenant its cache |
| Bar the very keys that the removed entry had | Chosen. A foreign disk stops only a tenant with the same name, id and key, and a rotation lets it back in with its cache |

**A rotation before the migration.** The migration knows a tenant by its keys, and the rotation had dropped them. Old ledgers have only the start of each key's hash, so the default id cannot be worked out from them, and a command that is given only the file cannot know that a migration is due. So the command that gives an entry its first id writes those starts beside it, as `id_from`. They count only while the entry still has that id, and its check fits.

**Engines' blocks of 9bb35fe** do not come back, and did not under 92908b1b, which put the plug-in's version into their names on purpose. No migration should keep them. Some were [computed with another tenant's adapter](bugs/adapter_taints_stored_blocks.md) or under settings that their name left out, and nothing on disk tells those from sound ones.

**`/explain` at a worker or store.** It is given a name, and the ledger no longer has the name's id.

| Option | Outcome |
|---|---|
| Make the seed follow from the stored generation | Isolation would rest on 40 bits, and old keys would change |
| Ask a router | No answer while cut off, which is when the fault check needs one |
| Note each seed from jobs and writes | Chosen. A write grows by up to 10 bytes. A node forgets the seeds of owners whose blocks it lacks, and a store saves the rest in `owners.json` |

A store that is killed can forget the seeds of the last moments, and a restarted bridge knows a tenant again from its next request. Only `/explain` is affected.

**Counting what a deleted entry leaves.** Reports from stores would cost in proportion to their tenants all the time. Stores are asked when an operator asks.

**A cluster with no tenants file.** The plan was a flag for the id that 92908b1b had drawn. It is one more fact that is imported from the old ledger, so no step is needed.
If the first old folder joined late, that id took the place of the one in use, and what had been cached meanwhile went cold. Letting the id in use win would only move the loss to the old store. So the ledger notes that a router has started without a drawn id. Noting the first request instead would be more exact, but a test holds that requests never change the ledger. Where it has both facts, a router prepares each request under both ids and takes the warmer. Such a cluster reads a prompt three times, the last from the memo, for as long as it keeps its ledger. We did not time that. It serves only loopback, and other clusters look at one flag. `/explain` shows only the drawn id's cache.

## The histories

`crates/core/src/ledger/tests/histories.rs` runs the real ledger, ids and saved form through 150 steps of edits, stale files, restarts, lost and restored folders, partitions, purges and removals. The oracle sees only what the operator meant.

100,000 histories from the fresh seed 2113906830 had 5.6 million requests, 2.4 million hits, 880,000 erasures and 260,000 confirmed purges, and no breach. The two documented exceptions occurred: 4,062 hits by an entry that read exactly as an earlier holder's, and 309 where no node on the path had heard of a purge.

Seven wrong uses of the ledger are part of the test, and each is caught. These changes to its source were tried once, on 2,000 histories:

| Mutant | Breaches |
|---|--:|
| The seed ignores the id | 1,299 |
| The seed ignores purges | 668 |
| A migrated id ignores purges | 191 |
| A purge erases nothing | 1,019 |
| News leaves out entries that have changed | 868 |
| Merging drops closed ids | 566 |
| Closing one id closes all of the name's | 413 |
| The nonce is constant | 175 |
| `id_check` is not verified | 436 |
| The default id covers only the first key | 36 |
| Merging keeps the lesser count | The second purge never returns |

The histories do not include a store that loses its ledger and keeps its blocks, or a change of secret.

## Figures

One router and one worker on a busy machine, with 300,000 tenants. 92908b1b had link-time optimisation, and the new build did not.

| Active tenants | 0 | 10,000 | 30,000 | 100,000 | 300,000 |
|---|--:|--:|--:|--:|--:|
| A worker's memory at 92908b1b, MB | 21 | 31 | 43 | 85 | Not reached in 200 s |
| Now | 24 | 30 | 31 | 31 | 31, after 50 s |

| Seconds from an edit until its key works | One entry changed | All changed |
|---|---|---|
| 92908b1b | 1.8 to 2.6, median 2.4 | 7.9 to 9.3 |
| Now, the same file | 1.2 to 1.6 | 1.1 to 1.2 |
| Now, with an id and a check in each entry | 1.6 to 2.2, median 2.0 | 1.7 to 2.0 |
| The same before the file was parsed in parts | 2.3 to 3.0 | 2.7 to 2.8 |

A purged name takes 250 bytes on each node, where we had estimated 50: with 300,000 of them a worker grew from 27 to 102 MB.

The builds took turns. At 300 workers and 4 routers, 300 tenants' first requests took 9.8 CPU-s, and their second ones 9.0.

## The commands' rules in detail

A deleted entry's requests end after 2.5 s.

The 2.5 s are for a file that is being rewritten. They stop while the file is invalid or blank, and start again whenever a name that vanished with the others returns.

Each command erases the blocks of every id that the name has had, from workers' fast memory, routers' memos, bridges' staging memory and stores' disks.
A node that is down erases its part when it returns. A request that is still waiting when its router hears of a purge that it had missed gets a 503, and can be sent again.

The commands are safe to repeat, and `purge` also takes one of the tenant's keys. They exit with 1 if:

- a linked node, or a router that was heard of in the last 25 s, has not confirmed within 5 s. A router whose address refuses connections counts as down;
- no worker or store has confirmed, or no disk has a record of the purge;
- an engine that [ignores salts](../docs/engines.md#tenants) serves the tenant. The other nodes erase their blocks. Empty that engine's caches yourself, stop its bridge, and run the command again;
- `purge` is given text that is empty or has white space at an end, and no tenant has that name;
- `purge` is given a revoked key that a command made, or that the router has seen leave its file. Other unknown text is purged as a name, and the command says that the file lacks it.

The ledger does not grow with requests or with edits of the file. A purged or removed name takes about 250 bytes on every node, and is never forgotten. Nodes that link send each other only the parts in which their copies differ, and an earlier release's file is kept as `ledger.old.json`.

Clusters with one secret are one cluster: a disk from another brings its purges and removals. A folder that was written under another secret brings no definition and no closed id, and its purges erase only the blocks that this release stored under secrets that its cluster knew.
