# Checking the promises of 0.3.0 from outside

This is an independent test (by a model) that wrote none of the product. It ran 5f42be19, built without link-time optimisation, on six cores of a 32-core machine whose load was 18 to 145.
The client was never more than 0.3 s late. [An earlier record](proof.md) covers 41f27eb5, and [the last section](#the-released-binary) the released binary.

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

## The released binary

The same rig then ran 16 scenarios once each, with new seeds, against the static, profile-guided binary of 2a5729a4. Three at a time shared eight cores, and the client was at most 0.11 s late.
**It found no leak, wrong answer, lost block or stale credit, in 70,250 requests under 568 faults. But it exited with 1,** and only five runs had no breach. The checker caught all 27 spoilt records.

| Promise | Breaches | Checks |
|---|--:|--:|
| Answers equal a full recompute (1, 2) | 0 | 57,995 |
| Each request ends in one answer or refusal (1) | 2 | 70,250 |
| An accepted stream finishes when nodes fail (1) | 1 | 45,976 |
| An engine's stream outlasts a cut of 8 s | 4 | 433 |
| No hit, credit or salt crosses tenants, salts or a purge (3) | 0 | 52,210 |
| Keys, removals and purges take effect | 1 | 9,290 |
| No credit 5 s after a loss (4) | 0 | 252,181 |
| Without faults, a block held for 1 s is credited (4) | 0 | 72,678 |
| No wait of over 10 s (5) | 1 | 70,250 |
| A refusal has its status and retry hints (5) | 0 | 9,040 |
| No refusal while there is room (5) | 405 | 70,250 |
| A drained worker has no work and gets none | 4 | 16,610 |
| A quiet tenant's blocks stay stored | 0 | 123 |
| Limits hold, and refuse nothing below them | 27 | 16,502 |
| Each request has one right line and bill | 223 | 69,293 |
| An engine runs a request once | 0 | 5,936 |
| No panic or bad exit | 0 | 392 |

Each of the 668 breaches was traced from its record. The checker was not changed. These three kinds are new:

| Breaches | Seen | Inferred |
|--:|---|---|
| 1 | **An unstreamed answer waited 10.97 s, against 10 s,** beside the 12.3 s that its 613 tokens take. After 9 s its router was cut off from the cell that was writing it, and 2 s later a second try began again at token 0. That try's line shows a wait of 2.03 s | Routers count the lost try's decoding as the request's own time. The promise allows for decoding only once |
| 25 | **A tenant was refused up to 640 tokens below its 4,000 output tokens a minute,** for 30 s from a cell's cut. Three of its requests had a try in each of two cells, which wrote 623 tokens more than the client got | Both tries count, as in `tries_in_two_cells_count_twice`. That covers 24 of the refusals, and falls 17 tokens short of the other |
| 1 | The same tenant was refused 3 tokens below that limit in another run, while a router was stopping | Nothing. No request had two tries |

These are known, or are what the manual says:

| Breaches | Seen | Inferred |
|--:|---|---|
| 628 | The rig wiped both routers of a cell that has no store, and so [every copy of its ledger](../docs/clusters.md#catching-up). It did not run `init`, as their logs asked. They refused everything from then on, which gave 405 refusals, 221 missing lines, an unconfirmed purge and a failed check at rest | The log leaves out requests whose keys a router cannot check |
| 4 | `drain` or its `--undo` failed all of the rig's 20 tries. A router was cut off or dead for that time. The errors named it, except when the rig asked that router itself | |
| 4 | Streams ended in a cut that reset connections | `resetting_cut_ends_streams` |
| 2 | Requests got a 502 after every bridge was killed twice in 13 s. [Two failures](../docs/api.md#errors) end a request | |
| 1 | An engine's stream ended in an error after 9.3 s. It came through another cell's router, which froze for 13.5 s | `engine_stream_dies_with_router` |
| 1 | A stream that came back to an engine was billed for 3,620 computed tokens, and the engines computed 3,093 of its prompt | As [above](#what-is-wrong), the second try there was given the first's counts |
| 1 | A batch request was billed for 2,825 computed tokens, and its response said 473. In a flood it had left a slow worker, which held none of its prompt | The rest is what that worker had computed, [which counts](../docs/limits.md#the-request-log) |

In eight more samples a router lacked credit for a sound worker beside other routers' faults, which no promise covers. The stalest credit was 3.5 s old.
