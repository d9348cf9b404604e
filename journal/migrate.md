# Old releases leave the running nodes

**The problem.** At c50942ea, 96 lines in 50 files mentioned an earlier release, and a review counted eleven files of 1,602 lines that mainly served old data. Every store contained SQLite. Old programs also bent new formats: a confirmed removal was a number XORed with a constant, because 0.2.0 would have dropped a field, and each model had a second copy of its shares. Two open bugs existed only between releases, `split_pair_with_other_templates` and `upgrade_after_rollback_bars_engine`. And the ledger was about to change in four ways at once: cluster ids, terms, owners and windows.

**The decision.** The wire's version rose once, to 11. A running node reads one format. Every older reader is in the crate `migrate`, on which no node depends. Users stop the cluster once.

## Record first

`tests/releases` had ten archives, and none from 0.2.0 or c50942ea. Before any format changed, each of those builds wrote five more: `tenants`, `keyless`, `engine`, `cells` and `history`. The last has two secrets in turn, a store that missed the commands, a removed name that came back, a backup, a spool, a default folder, a share and a claimed engine.

The first recording timed out, since a worker held two of four prompts back for the stopped store. It now waits 12 s. The first `engine` archive of 0.2.0 got no hits after its migration. That was the recording: 0.2.0's fake engine put the real processor's flags into its blocks' names.

## How a ledger is converted

The old types are private copies. They are written out as the JSON of today's ledger, which is then parsed. We first meant to use public constructors, but each would have been code in the nodes that only a migration calls. The cost is that the compiler does not see a renamed field. The parse does, unless the field has a default, and the archives cover that.

A `serde_json::Value` cannot hold the 128 bits of a model's lots, so those pass through typed structs and text.

| Question | Options | Choice, and why |
|---|---|---|
| How do several hosts' folders get one id? | Hash the ledger's nonce; mint it once and pass it on | The second. Cells share a nonce, releases before 0.2.0 have none, and a store that lagged through a change of secret has another. The hash would have been one more guess |
| Does a store's seal still hold? | Keep the old digest and verify the old seal; seal anew | Seal anew, if the whole secret is given. Migrating is the operator's word already. With a store's secret the copy stays unsealed until a router seals it |
| Which dates do old members get? | Zero; the time of the migration; their old ones | Their old ones, strikes included. Folders are migrated apart, and some lag. Without the strikes a lagging copy brings back a forgotten store, and with equal dates an old strike can beat a later listing |
| The same for engines' records | Leave `emptied_at` at zero; set it to the old note's date | The second, for the same reason: the later word then wins, as it did |
| Whose purges does the one book get? | Every secret's; those of the secret in force | The second. A seed is a hash of the name's purges, so adding one ends a cache that is in use. The archives' tenant `kept` is that case. Another secret's purges [count as one more](bugs/return_to_old_secret_undoes_purge.md) if the cluster goes back to it |
| Whose removals? | Those of secrets that the ledger lists as former; every secret's | Every secret's. Release 0.2.0 listed no former secrets, so the first rule revives the archive's tenant `former`. The price is that a removal from another cluster's book, of the same name and id, now bars that entry where it once barred only its key |
| Removals as terms? | Set `closed_below` to 1, and give living entries term 1; keep the old numbers as `barred` | The second. The first must edit the tenants file, which may be a read-only Secret, and there the dead entry and its successor both read term 0 |
| A nonce for ledgers that have none? | Always; never; only if a cluster has begun | The last. A nonce makes a router count as founded. A store of 0.2.0 that never met a router must not found an empty ledger |

## A running router holds no lock

Stores lock their folders, and `up` locks its own. Routers with `--data` never did. Dialling the address in the ledger would have been a guess, and 0.2.0 recorded none. But routers of both releases look at `ledger.json` every second.

The first version wrote the new ledger, waited two seconds, and refused the folder if the old format was back. It also counted on old routers exiting at a ledger that they cannot read. Its tests, with a mock of that repair, passed. A run with the two released programs showed that both beliefs held only for c50942ea. A running 0.2.0 router was not noticed, since it replaces only a ledger that it can read and that lacks something. One that started on a migrated folder took the ledger for damaged, served without it and wrote over it.

So the bait is now an empty ledger in the old format, which both replace. And `founder.json` becomes a folder, at which both exit. If the bait is taken, that file is put back and nothing is stamped. With the released programs, a running router and store were then refused, both exited at the migrated folders and changed nothing, and the new nodes served 2,048 of 2,049 tokens from the store. Routers before 0.2.0 were not tried, and may not take the bait.

The same two programs then ran as two hosts' `up`, one of which joined the other. Started again with the new program and no other step, both got one id, a removed key failed at both routers with the file from before its removal, and a purge was confirmed by all four workers and stores.

## What an independent test (by a model) found

- **A wrong `--cluster-secret-file`** only drew a remark. The folder's purges were dropped as another secret's, so names that had once been purged lost their caches. Such a router's folder is now refused.
- **With no such flag,** a folder's own last secret counted. A store that had been down through a change of secret then brought the old purges, which erased live caches on every store. Now no flag means no secret, as it does for nodes, and a folder that had one is refused. Both mistakes came from making the flag optional.
- **A restored backup of c50942ea** took its store's place on the list by name, and a purge succeeded while the original folder had the blocks. An old store is now awaited by the id of its folder. That id is a hash of the name in `folder.json`, which the ledger lists too and which backups lack. A plain copy that never ran still has it, like any copy of a disk.
- **A store that had run on two folders** was awaited for the wrong one, since the later listing was taken for the folder in use. Each folder is now a member of its own.
- **A joined host that had missed a change of secret** brought old purges too, since its first router's secret was taken for the one in force. The secret that is given now always counts.
- **A cell's only router** had struck itself off as it stopped, so after its migration it waited for a store that might be gone. It is now listed.

## The steps as written, for 0.3.0

An independent test (by a model) made clusters with a quick build of c50942ea, and followed the changelog with one of 5f42be19. Each cell had two routers and two stores. Of seven tenants one was purged, one removed, one removed and added again, one rotated and one at its limit, and 40 prompts had been answered.

A run passed if the 22 living prompts hit from the stores with the same answers, the 12 erased ones missed, dead keys got 401, removed ones did so even with the file from before, the limit still gave 429, `usage` read the old log alike, a new purge was confirmed, and `tenant hash` kept a cache.

| Cluster | Runs that passed |
|---|---|
| `up`; `up --cells`; `up` after 13 kills of `migrate --dir` | 1 of 1 each |
| By hand, with one router's default folder, and 72 kills of `migrate` at ever later times | 1 of 1 |
| Two cells by hand | 2 of 3 |
| A bridge and the fake vLLM, which kept running with the old plug-in | 1 of 3 |

The failures were misses, and a restart from c50942ea to itself had such misses too.

- **Cells.** Three of 22 prompts missed. In the control, the one miss had first been answered in the other cell, as happens when a busy home passes a conversation on. We infer the same for the three, whose cells we had not recorded.
- **The engine.** The oldest prompts missed. We first blamed requests that came too fast for the bridge to save, but a pause changed nothing. The stores were too small for the engine's blocks. With larger ones, all hit.

`tests/releases/0.3.0.tar.gz` now holds a folder of this release, which later ones must open with no step. The tests of older archives did not fit it: an unpacked store is a copy, so purges wait for the original until it is forgotten. If the routers' folders are gone too, the new router waits for `store-0` while a `store-0` is running, which is by design but reads oddly.

## What was given up

- A key that had two caches under 92908b1b keeps the one that was in use. Choosing between them had every request of such a tenant prepared twice.
- Usage that a release before 0.2.0 counted by name is dropped. It lasted a minute.

## What stays in the nodes

What reaches into stored blocks stays: ids such as `old-3-…`, floors, `barred`, the keyless id, blocks without an owner or a tag, and the former name of a CPU's layout. Rewriting those would need the block secret and every prompt.

So does the bridge's path for plug-ins that take a load as one offer. We deleted it as a leftover of 0.1.0, and `test_batching.py` failed: the modelled engine in `bench/stock` speaks that protocol, and benchmarks of different commits must mean the same thing. It was put back.
