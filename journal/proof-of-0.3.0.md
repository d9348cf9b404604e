# Checking the promises of 0.3.0 from outside

This is an independent test (by a model) that wrote none of the product. It ran 5f42be19, built without link-time optimisation, on six cores of a 32-core machine whose load was 18 to 145.
The client was never more than 0.3 s late. [An earlier record](proof.md) covers 41f27eb5.

**It found no leak and no wrong answer, in 118,812 requests under 1,010 faults.** It found no lost block either, though [one run's evictions](#where-the-checker-was-wrong) are explained only by inference.

## What is wrong

| Finding | Cause | State |
|---|---|---|
| With relays, a router credits workers that its packets do not reach, if theirs still reach it. The record saw 7.1 s, when the cut ended, and a small test about 12 s. A cut of both directions ends credit in time | By the code, `Pulse::silence` takes any new packet from the worker as proof that the link passes. Which message an idle worker sends was not seen | Fixed in eb67c4ef |
| A cut that resets connections ends an engine's streams that cannot move, within about a second. The manual says that they outlast 8 s | A reset looks like a dead bridge, which then has [0.3 s to dial again](relinking.md#telling-a-dead-bridge-from-a-broken-link) | `resetting_cut_ends_streams` |
| `node forget` succeeded for a wiped store while a router was frozen. Purges and drains then waited for the old disk again | Probably the late router still has the dead store's link, and lists every linked store that the ledger lacks | [Fixed](bugs/forgotten_disk_is_listed_again.md) in e85ccf54 |
| After a cell was cut off, a tenant was refused one or two requests below its 120 a minute | A try that the first router has given up still arrives when the cut heals. That it is then counted is inferred | `tries_in_two_cells_count_twice` |
| A tenant was refused up to seven requests below that limit for 12 s, a minute after one router had died during another's pause of 16 s | Not proved. The excess fits the dead router's last counts being dated from the other's waking | Seen once |
| Two engine streams that were cut three or four times, and came back to an engine that they had left, were billed for 18,333 and 1,479 computed tokens. The engines computed 12,555 and 916 | Not proved. Both figures fit the second try at that engine being given its first try's counts | Seen twice |

Two more things break no promise:

- **A stream that can move may wait longer than one that cannot.** It leaves a silent bridge after 2 s, and does not go back when the cut heals. An engine without token ids then writes the whole answer again.
  At 12 tokens a second, and with further cuts meanwhile, such streams were silent for up to 51 s. Those that could not move were never silent for over 9.5 s.
- **While two of four relays were frozen,** the other routers lacked credit for some sound workers' blocks, in 48 samples. [They wait for relays](relays.md#a-wrong-guess-falling-back-needs-no-limit) by design.

## The promises and the results

The promises come from the README, docs/ and the specification that the project was built to. This table has every run that left a record. Numbers in brackets are those of [the five promises](../docs/promises.md).

| Promise | Breaches | Checks | Which |
|---|--:|--:|---|
| Text, finish, counts and event ids equal a full recompute, also after a move, a resumption or damaged blocks (1, 2) | 0 | 99,313 | |
| Each request ends in one answer or refusal, and none short looks whole (1) | 0 | 118,812 | |
| An accepted stream finishes when nodes fail (1) | 1 | 78,124 | The known `engine_stream_dies_with_router` |
| An engine's stream outlasts a cut of 8 s, and ends in time after a longer one | 38 | 877 | All in cuts that reset |
| No hit, credit or engine's salt crosses tenants, salts or a purge (3) | 0 | 92,554 | |
| Keys, removals and purges take effect | 1 | 17,037 | The forgotten disk held up a purge |
| No credit 5 s after a death, freeze, cut or eviction (4) | 14 | 438,516 | Two one-way cuts |
| Without faults, a block held for 1 s is credited (4) | 0 | 135,554 | |
| No wait of over 10 s (5) | 0 | 118,812 | |
| A refusal has its status and retry hints (5) | 0 | 13,531 | |
| No refusal while there is room, even beside another tenant's flood (5) | 0 | 118,812 | |
| After `drain`, a worker has no work and gets none, through restarts | 5 | 24,044 | The forgotten disk held up five commands |
| A quiet tenant's blocks find room in the stores, and stay there | 3 | 237 | See below |
| Limits hold across routers and cells, and refuse nothing below them | 102 | 29,877 | The two findings above. None was a limit exceeded |
| Each request has one right line in the log, and one bill | 3 | 117,968 | The two streams above, and `cut_off_try_counts_as_cached` |
| An engine runs a request once, and stops when it ends | 0 | 11,071 | |
| No panic, bad exit, or sound block that fails its check | 0 | 704 | |

These are the streams that met only silent cuts between their bridge and router, one way or both. There were 86 such cuts.

| Longest cut | Streams that can move | Those that cannot |
|---|---|---|
| 5 to 8 s | All 137 finished | All 227 finished |
| 8 to 12 s | All 106 finished | 32 finished, and 75 ended in an error in time |

## Method

Each node has a network namespace. Twenty tenants of uneven size send conversations on the same texts, in five formats, over HTTP/1.1 and HTTP/2, at 7 to 70 requests a second.
Some use salts or stop strings, hang up, stop reading, resume at another router or keep a revoked key. The client keeps every byte with its time, and a second process samples `/explain`.
Stand-ins' answers are compared with a separate model in Python. Engines are scripted, and keep a journal of what they ran. A run with faults has two minutes of load.

| Scenario | Runs | Fleet | Faults |
|---|--:|---|---|
| No faults | 3 | 3 routers, 24 workers, 3 stores | |
| Stand-ins | 2 | The same | *All*: kills, freezes, starvation, SIGTERM, `drain`, lost packets, cuts of each kind, empty and old disks, lost events, damaged caches, floods and tenant commands |
| Engines | 2 | 3 routers, 6 bridges | All, and engines that die or freeze |
| Cells | 4 | Three cells of stand-ins, or two of engines | All, or whole cells that die, freeze or are cut off |
| Relays | 2 | 4 routers and 20 workers, with `--partition-from-workers 1` | Relays and workers that die, freeze or are cut off |
| Trunks and a divided index | 2 | 9 routers, 24 workers | All |
| `--sticky-conversations` | 4 | 4 relays and 24 workers. The client has affinity in two | Routers' and workers' faults, `drain` and purges |
| `drain` | 3 | Relays, with stand-ins or engines | Routers' faults, and kills of drained nodes |
| Full stores | 3 | 3 stores of 30,000 or 40,000 blocks | Floods, purges, removals, and stores that stop or freeze |
| Cut bridges | 4 | 6 bridges, with relays in two | Cuts of 5 to 12 s from one router or all, at half of the bridges at a time |

A refusal is excused only for a flood, a batch tenant, a limit, a purge, the loss of every node of a role, or its own router's start, pause or cut.
To show that the checker can fail, a clean record was spoilt in 27 ways, and it named the right promise for each. On a first, shorter record it missed one of 22, since no tenant there had reached the limit that was changed.

### Where the checker was wrong

- **It wanted an idle tenant's blocks to outlast floods.** Three prompts of a tenant that wrote once in 12 s were evicted from stores that turn over sooner than that, which [the manual allows](../docs/store.md#what-is-evicted).
  The tenant now writes three times a second, and kept all 16 prompts that could be judged in two more runs. The first run's three are in the table.
- It blamed a router for 12 refusals while five of its six bridges were cut off and the sixth was drained.
- It did not know the keep-alives of Responses, and one run stopped because the sampler wanted three routers.

After the finding about `node forget`, the rig repeats that command when a drain or removal names an old disk, and before its last purge.

## What it could not judge

- **Size and speed.** The largest fleet had 9 routers and 24 workers, so nothing here shows the packets that `--sticky-conversations` saves, or an overloaded router.
- **Real engines.** The scripted ones give no token ids, so a moved stream is always written again from its start. Tool calls, reasoning, engines' blocks, split prefill, adapters, versions, groups, pods and engines with one tenant were not run.
- **Engines' streams outside the cuts.** Their waits for a next token were not judged, and an error was excused if their bridge or engine had a fault, unless that was the only one and the stream could move.
- **A miss.** A hit must be explained, but a cache that is lost for no reason is seen only in the quiet tenant's prompts. Few of those were written to a full store with no fault near.
- **Limits while routers are cut from each other,** and whether a worker gets work again after `drain --undo`.
- People and budgets, TLS, skewed clocks, delay on links, `--store-copies`, `--cell-copies`, backups and the upgrade.
