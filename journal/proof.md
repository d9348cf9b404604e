# Checking every promise from outside

This is an independent test (by a model) that wrote none of the product. It ran 41f27eb5, built without link-time optimisation, unless it says otherwise.
It had seven cores of a 32-core machine whose load was 60 to 290, so its timings are weak evidence. Answers, hits and stored blocks do not depend on that.

**It found no leak, no wrong answer and no lost block.** It found refusals while there was room, one way past a limit, and a second of missing credit.

## What is wrong

| Finding | State |
|---|---|
| Refusals outlast an overload on ample links too. There were 3 and 5, later than 5 s after a load of 150%. Through bridges, with clients that retry, they went on for 14 s after all engines had been frozen for 12 s | Open, as `shedding_outlasts_shortage` and `refusals_through_bridges` |
| With round trips of up to 400 ms and a light load, one of 1,994 requests was refused at its deadline. It was unstreamed, with 36,620 tokens | Open. The cause is unknown, and it has no test of its own |
| With a divided index, a router that had just restarted credited less than a store held, for about a second. That can cost hits | Open, as `restarted_router_misses_store`. It was seen once, on crowded cores |
| When a cell returns with all its routers' folders empty, the other cells forget what it had used. A limit of 30 requests a minute admitted 35, 42 and 42 | Now a documented limit of [cells](../docs/cells.md) |

## The record

Each node has a network namespace. Eight tenants of uneven size send conversations on the same system prompt and repositories, as token ids, text, chats, Messages and Responses, over HTTP/1.1 and HTTP/2.
Some use salts or stop strings, hang up, resume at another router or keep a revoked key. The rates are 6 to 30 requests a second, which leaves room, apart from floods of 1.5 to 5 times the fleet's compute.
The client keeps every byte with its time, and a second process samples `/explain`.

Stand-ins' answers are compared with a separate model in Python. Engines are scripted. Each of their tokens follows from all before it, and some characters take three tokens, so a bad move shows.

| Scenario | Faults |
|---|---|
| Nodes | Kills, freezes, drains, lost packets and cuts one way and both. Lost events and damaged caches. Empty, old and damaged disks. Purges while a router is away, a rotation and a removal |
| Overload | Three floods, two with nodes failing. Starved workers, whose jobs race |
| Copies | Two stores' disks lost in turn, a frozen store, another tenant's purge, and every node killed at once |
| Partitions, with stand-ins and with engines | Three cells. A pair and a whole cell are cut off, both ways and one way, also during purges |
| Cells | A cell is killed with its disks, frozen and drained |
| Engines | Engines and grouped bridges die, freeze, drain or are cut off, and schedulers hang |
| Pods | Pods turn unready, go and are replaced. The scripted API server goes down. A flood |
| Upgrade, with two cells and with engines | Every node is replaced by the release of `tests/next_release.py` and then rolled back, in random order |

The promises come from the README, docs/ and the specification that the project was built to. The first column of breaches has each scenario's last run at 41f27eb5, and [earlier ones failed](#every-run-at-41f27eb5).
The second is the only run of a later commit. It shared its cores with live engines and another fleet, and its client was up to 7.5 s late. That probably explains its waits and refusals, but this run cannot show it.

| Promise | 41f27eb5 | e452d86b, short of CPU |
|---|--:|--:|
| An answer's text, finish and counts equal a full recompute | 0 of 15,377 | 0 of 16,788 |
| Each request ends in one answer or refusal, and none short looks whole | 0 of 27,918 | 0 of 31,647 |
| An accepted stream finishes when its worker fails | 0 of 5,780 | 0 of 6,575 |
| Last-Event-ID resumes at any router, with nothing lost or repeated | 0 of 469 | 0 of 525 |
| Damaged blocks are found and never used | 0 of 1,060 | 0 of 1,061 |
| No hit, credit or engine salt crosses tenants or salts | 0 of 15,863 | 0 of 16,881 |
| The owner hits, also after a rotation | 0 of 11 | 0 of 11 |
| Nothing hits after a confirmed purge or removal | 0 of 577 | 0 of 778 |
| A revoked key stops within 0.5 s, and a listed one works | 0 of 61 | 0 of 111 |
| No credit 5 s after a death, freeze, cut or eviction | 0 of 42,681 | 0 of 31,373 |
| A block held for 1 s is credited | 0 of 7,509 | 0 of 4,531 |
| No wait over 10 s for a token or a refusal | 0 of 18,727 | 213 of 21,637 |
| A refusal is a 429 or 503 with retry hints | 0 of 2,948 | 0 of 4,105 |
| No refusal while there is room | 0 of 13,448 | 365 of 15,673 |
| A flood is shed, the fleet stays busy, and others are served | 0 of 828 | 5 of 910 |
| A tenant's limit holds across routers and cells | 0 of 615 | 0 of 647 |
| Each answer has one log line with its counts | 0 of 14,654 | 0 of 16,038 |
| A raced or twice-asked request has one answer, and pays once | 0 of 9 | 0 of 6 |
| An engine's stream goes on at another, unchanged | 0 of 90 | 0 of 103 |
| Ready pods get work, and only they | 0 of 1,176 | 0 of 1,196 |
| Any router answers through partitions and the loss of a cell | 0 of 1,985 | 25 of 2,150 |
| Copies keep blocks when a store or a cell is lost | 0 of 52 | 0 of 52 |
| Stored blocks outlast crashes and others' purges | 0 of 27 | 0 of 27 |
| An upgrade in place and a rollback fail and lose nothing | 0 of 1,751 | 0 of 1,698 |
| No panic, bad exit, leftover job, or secret in a log | 0 of 234 | 0 of 234 |

A refusal is excused only for a flood, a tenant's limit or purge, a restart of every node, or its own router's start, pause or cut.
A stream may end in an error only for its tenant's purge or its router's cut, or at 41f27eb5 for an engine's cell that was cut off for over 8 s.
A hit must have been sent before by that holder under that salt, and since its last purge. Near a fault, a request may also hit what it had the time to compute itself.

It does not cover tool calls or reasoning in moved streams, split prefill, engines' blocks, engines with one tenant, adapters, versions, TLS, a divided index, distance, weights, or any limit but requests a minute.

### The checker can fail

Four of the changes in `bench/faults/mutants` were built into the product. Repeating tokens after a move, skipping verification and keeping leases, all together, gave 1,993 wrong answers and 57 stale credits.
Leaving the tenant out of keys gave 1,684 wrong answers and 67 hits or credits across tenants.

Ten single changes to a clean record were each caught: a repeated token, a lost one, a missing last event, a wait of 10.1 s, a refusal, a hit on a first request, one after a purge, credit after 5.1 s, a revoked key that was served, and a shared salt.

### Every run at 41f27eb5

| Run | Result |
|---|---|
| Scenarios one to three at a time, while the checker was written. The first few used an earlier build | The limit above. While the machine stood still for 5 s, one wait of 12.5 s, two hits on a request's own first try, and second lines in the log. Two refusals of 22,000-token prompts in cells of two engines, at a load of 290 |
| All ten, by mistake on the same cores as two other fleets. The client was up to 7 s late | 499 late answers, 740 breaches of the rules on refusals and overload, and one engine's stream that ended in an error while its router had no worker. All 16,899 answers were right, and nothing leaked |
| All ten, alone | Seven held. Two did not start, because the rig waited for a bridge that had no engine. The upgrade with cells had 21 requests that ran twice, and one hit on a first try. Its next release had been rebuilt meanwhile from later source, whose messages between cells differ |
| Those three, with both mistakes corrected | All held |

The first checker was wrong in three ways. It used a new key at once, though routers have half a second to read the file. It took a moved stream for a hedge, which pays only once.
It also wanted every stored token to hit, though a worker computes what would queue for its link. It now asks the stores for every block, and wants 80% to hit, or half beside a frozen store.

## Earlier tests' scripts

All 266 scripts from earlier independent tests ran once, and 241 held.

| Failures | Why |
|--:|---|
| 15 | They stop before their check, at something that changed on purpose: `tenant migrate` (4), `--trust-engine-cache` (5), salts on keyless requests (3), `--tenant-id` (2), or the number of a bridge's links (1). Each holds with just that step added |
| 2 | One expects that deleting an entry erases its blocks. One reads a manifest that the chart replaced |
| 2 | Refusals outlast a shortage on tight links, or an overload |
| 3 | Timed checks that failed at a load of 120 to 280, and held when tried again: a starved worker of the full profile, long answers on one prompt, and empty compressed bodies |
| 1 | A bridge's median first token was 0.48 and 0.61 s, against 0.27 and 0.35 s direct. Beside the second, 92908b1b took 0.53 s, and failed too |
| 2 | Not settled, since they need free cores. A hot prompt of 260,000 tokens failed in its set-up. After a store's loss with two copies, extra wait was 0.69 s at p90 against 0.5 s, with nothing refused or wrong |

Four of the 12 scripts that need live vLLM ran, and held. They cover colliding ids, priorities, a newer adapter and weights reloaded in place. There was no time for the others.

## The project's own fault check

No mode ran for its whole 35 minutes, since one run takes half of those cores. These are single runs of `bench/run faults`.

| Flags | Seconds | Requests | Load | `client_lag_s` | Breaches |
|---|--:|--:|--:|--:|---|
| None, stopped after the groups `worker`, `store` and `router` | 634 | 237,771 | 170 | 2.3 | 0 |
| `--only light` | 565 | 59,788 | 116 | 0.3 | **2** |
| The eight faults that need `--only` | 307 | 93,791 | 82 | 0.9 | **10** |
| `--mixed --tls --skew --minutes 4` | 306 | 87,647 | 90 | 1.6 | 0 |
| `--mixed --bridged --sdk-retries --minutes 4` | 288 | 72,667 | 59 | 0.2 | **1** |
| `--quick --routers 9 --load 0.5`, with the index divided | 341 | 14,420 | 31 to 170 | 0.3 | **17** |

- In `light`, one breach is the refusal under delay. The other is the harness's own: full stores took 24% of its new prompts, and it wants 25%. They then lost none.
- The faults that need `--only` ran beside other fleets. Another router refused 656 requests as too busy to tokenise, as one was throttled.
  Eight samples credited a worker whose admin port did not answer for 6 s after it woke. It was running and linked, and none of the eight is from its freeze. Neither was tried again.
- The breach through bridges is the 14 s of refusals.
- Those with nine routers are the missing credit after a restart.

These ran later, once each, on 4a3372f3 with four cores apiece. The check wants eight. Seconds are those under load.

| Flags | Seconds | Requests | `client_lag_s` | Breaches |
|---|--:|--:|--:|---|
| `--only fleet` | 595 | 219,814 | 5.2 | **18** |
| `--bridged --only worker,router` | 335 | 96,876 | 0.3 | 0 |
| `--tls --only worker,store,router` | 422 | 162,378 | 0.3 | 0 |
| `--profile full --quick --workers 3 --load 0.5` | 303 | 4,680 | 0.01 | 0 |

In `fleet`, 14 waits were over 10 s, and the longest was 12.07 s. The report prints seven. Six are from the overload, with clients 4.5 to 5.2 s behind.
The seventh is an unstreamed refusal after 10.33 s, as paused workers woke into a slow fleet. Clients were only 0.3 s behind then. It was not traced, and has no test of its own.
The other four breaches are the overload's too: it offered 3.5 times the sustained rate (4.5 wanted), goodput was 0.60 (0.9), the quiet tenant had 75% answered (90%), and 33% were answered afterwards (95%).
A shortage of CPU probably explains the overload's, but this run cannot show that.

The groups `fleet` and `light` did not run with `--bridged` or `--tls`.

Three corrections to that harness were read and accepted: "Date a kill from before its first signal", "Owe no credit for blocks that a cell's stores were seen to evict and regain", and "Let the fault check's client pass over a moving stream's keep-alives".
