# Independent tests of 0.2.0 and of its fixes

Each test was by a model that wrote none of the code that it tested. It ran the product's own programs, and gave each find a control without the trigger. Engines were scripted unless a row says live.

| Tested | What held | Finds |
|---|---|--:|
| 0.2.0: engines, cells and versions, in 40,705 requests and 532 faults | None of 34,050 answers and 1,373 embeddings was wrong, and no credit was stale | 17, all in cells |
| 0.2.0: the plug-in and clients' formats, on live vLLM and llama.cpp | None of 6,866 answers differed from a recompute, through 111 faults | 5 |
| 0.2.0: takeovers, secrets, stores and TLS | 4,137 answers through 21 rolling restarts | 11 |
| The fixes to stores, versions, links and formats | 3,531 requests through 27 faults | 7, with 4 regressions |
| The fixes to the ledger and keys | 4,357 streams while nodes rolled between 0.2.0 and this code | 9, with 6 regressions |
| The fixes to isolation, also live | Twelve keys had no hit on one prompt. Engines with default flags served when fresh, restarted and upgraded | 6, with 2 regressions |
| The fixes to cells and races, in 17,566 requests | No wrong answer and no leak | 7, all regressions |
| The check of seams and a probe of weights, on live vLLM | None of 778 cuts gave a differing answer | 2 regressions, both of the probe, which was left out |
| 57289786: a record of 51,759 requests through 885 faults and commands, and rolling upgrades from 0.2.0 | None of 43,597 answers and 1,225 embeddings was wrong. No accepted request failed through 191 restarts between the releases | 3, with 2 regressions |
| 57289786: templates, moves, the plug-in and groups, on live vLLM, llama.cpp and SGLang | 27 chats on 69 templates. Of 1,088 cuts, 976 gave the unbroken answer, 110 an error, and 2 differed (see below) | 5, with 3 regressions |
| 57289786: 71 random histories of commands and faults | No confirmed command was undone, but for the finds | 10, with 4 regressions |
| 1824dc28: the second fixes to isolation and versions, also live | 19 restarts of bridges, and 63 random steps of shares in one to three cells | 8, with 4 regressions |
| 1824dc28: those to stores, keys, bills and certificates | 61,069 answers through 27 restarts of stores, and 8,497 through 25 renewals | 7, with 5 regressions |
| 83487a40: the probe of weights and moves, on live vLLM and llama.cpp | 190 answers beside adapters, and 116 moves with a seed, a penalty or a grammar | 6, with 4 regressions |
| 83487a40: tasks, unstreamed answers and overload, also live | 142 responses equalled the engine's own, but for errors' wording, `/tokenize` and deliberate refusals | 5, with 4 regressions |
| a524a6ea: the second fixes to cells | 18 streams through repeated resets, 90 requests through rolling restarts, and the bills of 96 | 3, with 2 regressions |
| 7c246034: ten records of about 22,800 requests, with engines, cells, groups and bills | No wrong answer, foreign hit or stale credit | 4 |
| 7c246034: isolation and answers, on live vLLM and llama.cpp | No foreign or purged hit in 48 random histories. 144 assembled answers equalled the engine's. Of 980 moved streams 968 matched, and the rest used `deepseek_r1` (see below) | 4 |
| 7c246034: the operator's tools | 253 confirmed purges and removals, 51 restores, and 186 restarts and replacements of stores | 10, with 3 regressions |
| cf1aebd9: the third fixes to stores, default folders and formats | 6 retirements, and 13 stops of whole clusters | 5, with 3 regressions |
| 8b18bb30: those to removals and overload | 16 removals through kills and beside 0.2.0 | 3, with 2 regressions |
| 8b18bb30: those to weights, on live vLLM | Equal weights moved in 6 of 6 tries, and split in 3 of 3 | 2, both regressions |
| a25f88b9: those to cells and bills | 24 slow readers through 63 resets, and 6,283 bills | 4, with 2 regressions |
| 88458eef: a store's credit for two kinds of engine | Restarts, purges, handovers and upgrades | 0 |
| 6c33c7f8: 22 records of 99,135 requests and 1,284 faults, on ten fleets and on three cells | No wrong answer or embedding, and no foreign hit | 5 |
| 6c33c7f8: split prefill, windows and isolation, on live vLLM and llama.cpp | 50 shapes of split request, and 20 with no hit across tenants | 5, with 2 regressions |
| 6c33c7f8: upgrades, backups and commands | Four upgrades from 0.2.0 and back under load, about 4,900 faults in backups, restores and migrations, and 356 random histories | 5, with 1 regression |
| f4c0acae: the fixes to folders, keys and bills | Backups with a missing mount, and 12 histories of drains | 5, with 3 regressions |
| f4c0acae: those to cells and hung engines | Three records of 7,779 requests had no wrong answer | 3, with 2 regressions |
| 3532f975: those to windows, also live | Windows within a sixteenth, and copies of stores' folders | 6, with 5 regressions |
| 2dba6712: the repairs of those | The earlier finds' scripts, and 320 requests on eight split layouts | 3, with 1 regression |
| 0d360093: 17 records of 34,608 requests, with frozen engines, slow readers and cells | No wrong answer, leak or loss. 9,322 whole answers were each billed once | 5, with 3 regressions |
| 0d360093: clients and windows, on live vLLM, llama.cpp and SGLang, also split | 171 comparisons with each of two SGLangs' own answers | 5, with 1 regression |
| 0d360093: starts and commands at the same moment, and upgrades | 2,250 starts, 808 purges and 569 removals beside kills, and six upgrades and rollbacks | 5, with 3 regressions |
| 1453dea8: the fixes to default folders and to a namesake's disk | 100 bridges started at once in under 0.7 s | 4, with 2 regressions |
| 1e8b7bfa: those to waits, windows and SGLang's tokens, also live | No long prompt was newly refused, and no answer cut | 1 |
| 1e8b7bfa: those to bills, bodies, restores and ports | About 800 purged streams, 543 odd bodies and 228 restores | 1 |
| 8c522f09: the first fix to a doubted list of members | No purge was confirmed falsely | 3, all regressions |
| 9a6792b4: its second form, and the last fix to bills | Eight ways to lose a router's folder, and 168 exact bills | 3, with 2 regressions |

**Nearly every group of fixes had regressions, although each passed its own tests and scripts.** Most came from giving a missing fact its safe meaning, which then refused plain use. So a test of such a fix should begin with legal work.

Each find has a page in [bugs/](bugs/README.md), and the README's known issues list the open ones.

## Changes to existing tests

A second reader (a model), who wrote none of them, read those from 7c246034 to 6c33c7f8. No fault check changed, and no limit or seed. No existing test gained a retry, a skip or a mark that may pass.

| Change | Verdict |
|---|---|
| Four fixtures wait with `tried()` | As strict. The wait is bounded, and comes before the first request. Their files' short tests also passed once without it |
| Nine tests run `alone` | As strict, and CI still runs them. The one that a late rig fails meets [a listed bug](bugs/late_hang_holds_unstreamed_request.md) |
| Two tests went with the fixes that 563f132b and da3974fd took back | Sound. Both bugs have expected failures |
| Links are broken 40 to 200 times, not 40 | As strict. The first 40 breaks and every assertion are the same |
| A request that kills whole cells got a fifth cell | Weaker. The case of four is back beside it |
| A plain stop beside full stores lost its expected failure to `node retire` | Weaker, since [the stop is as it was](bugs/handover_stops_early.md). The test and its row are back |
| `an_earlier_releases_folder_is_found…` expects an empty folder where it had expected a refusal | Weaker, and a removed key can work again. That is now [a known issue](bugs/upgraded_router_moves_without_records.md) |
| `an_earlier_releases_folder_takes…` ignores a snapshot's later events | Left. Snapshots have a second event now, and two other tests match both |

Every known issue has a strict expected failure and a page, and every expected failure has a row. Three marks may pass, each beside a strict one. Eighteen expected failures would also have accepted another fault, such as any error or a dead router. They now accept only their bug's symptom, or first check the rest.

## The fault checks and fuzzers at the end

Each ran once, on 5 to 7 cores of a busy machine. No answer's text was wrong in any, and the promises on blocks, five seconds and ten seconds held in all.

| `bench/run faults` | Build | Requests | Breaches |
|---|---|--:|---|
| The long run | f4c0acae | 761,513 | 1,487. At least 1,476 follow from [one removal that could not be confirmed](bugs/namesakes_disk_holds_up_purges.md), or from the purges that waited with it. The others that it printed are below |
| `--only fleet` | 2dba6712 | 237,985 | 2: one from [a fault of the check's own](bugs/check_speaks_plainly_to_tls_router.md), and 1.18 jobs for each request in a slowed fleet, where the limit is 1.1 |
| `--bridged --only worker,router` | 2dba6712 | 95,473 | 2, both from [a fault of the check's own](bugs/check_takes_keep_alive_for_garble.md) |
| `--congested 1.5 --load 0.76` | 2dba6712 | 123,827 | 5: four of [recovery and the time to a refusal](bugs/shedding_outlasts_shortage.md), and 79.4% carried in a dip where the limit is 80% |
| `--quick --routers 9 --load 0.5` | 2dba6712 | 13,833 | None |
| `--tls --skew --only worker,router` | 0d360093 | 98,287 | None |
| `--bridged --only fleet,light` | 0d360093 | 148,824 | None, though a time limit ended it as it exited |
| The long run, on 9 cores | 1453dea8 | 729,794 | 3: two bursts of 34 and 14 refusals with room, while a worker was paused, a router killed and a store starved, and too few new prompts in crowded stores. That build had [a fix that was then taken back](bugs/namesakes_disk_holds_up_purges.md), so later ones will fail as the first long run did |
| `--cells` | f4c0acae | | [One run of four passed](bugs/cell_fault_runs.md) |

The six fuzzers ran for five minutes each on 6c33c7f8, and found nothing.

## Not traced

- The record of the first fixes to cells had 19 breaches with no known cause: 8 log lines that did not match around paused routers, 5 refusals during overlapping faults, 3 unstreamed waits of up to 13.8 s, a refusal just under a limit, a request's own work counted as cached, and 121 requests under a limit of 120 after all routers were killed.
- On 0.2.0, overlapping faults of cells gave waits of 10.8 and 11.8 s, and a moved Responses stream was silent for 17 s.
- The fault check on cells passed one run of four at first, as it does now. At 80% load it refused 1,303 requests with room.
- A router of 0.2.0 that takes `share v2=unset` loses v2's promotion in every cell.
- At one router that is short of memory, batch work got 12 to 21 of 40 answers while interactive work waited.
- After three bridges lost power, two routers gave 503 in place of 429 for 4 s. Three scripts failed to repeat it.
- `store restore` ignored `ledger.kept.json` after a return to 92908b1b, which [is fixed](bugs/restore_drops_kept_removal.md). A repeated removal at a router with an empty folder may close a successor's id.
- In the simulator, a tenant with half of all the weight gets 40% beside 40 paced tenants.
- Two of ten sampled moves with a penalty ended in errors, and four of five with a seed and `logprobs`.
- In a cold start through bridges, an unstreamed prompt was once refused after 12.8 s. That has not come back since [the fix of the load](bugs/tenant_changes_overload_engines.md) in that run.
- `test_an_unstreamed_answer_outlasts_a_pause_in_which_its_router_is_given_up` once lost its connection, and then passed 111 runs.
- With no spare cell, killing two of a home's three routers refused 4 of 18 requests, as on 0.2.0. `ROUTERS_TRIED` is 2.
- With Hermes's parser, a stop string within an unstreamed call gave its markup as text. Live vLLM 0.32 alone gives the same text and ending, in a chat and in a message, so that is the engine's answer.
- Twelve moved streams differed under `deepseek_r1`. With a stop string, that parser garbles the engine's own streams too. Six only kept `<think>`.
- Beside 0.2.0, a router that restarted on an old folder sent four requests to a drained cell.
- A request that reaches a bridge just as that loses its engine waited there for 4 to 7 s, which [is fixed](bugs/frozen_engine_holds_unsent_request.md). Three got a 429 beside sound engines, which no script repeats.
- One moved request reported 4,096 cached tokens, and was logged with 1,024.
- Records of cells at a25f88b9 had a missing log line for a client that left, six streams that ended in errors after a cut and a kill, and a wait of 13.4 s under overlapping faults.
- On a CPU, a bridge saves 0.2.0's blocks again under their new names as it loads them. A nearly full store then evicted blocks that 0.2.0 had kept.
- A Helm rollback restores `image.pullSecrets`, the plug-in's Secrets and the ServiceMonitor's token.
- A custom tool's wrapper that was encoded twice passed as its input, which [is fixed](bugs/wrapper_encoded_twice_is_input.md).
- By the code, credit for a peer's blocks ignores the kind of engine.
- `test_a_drained_cell_answers_nothing_after_all_routers_have_stood_still` once could not connect, on a build with a timer that was then taken out. It has passed 280 runs since.
- In the long fault run, a full store that was killed and started 30 times with too few files seemed to lose 1,856 of 79,872 recent blocks. That has been traced to [evictions that the check did not wait for](bugs/check_takes_eviction_for_loss.md).
- On stores that hogs had crowded, the fault check twice saw routers credit a store with a chunk that it had lacked for 20 s or more. Each credit was gone 0.3 s later, so the store may have taken the chunk and evicted it between two samples.
- `bench/run faults --only blackout,slow-fleet` takes 1.18 jobs for each request in the slowed fleet, where the limit is 1.1. After an overload too it takes 1.26, and 0.2.0 takes 1.17. Without the blackout both take 0.93, so jobs that are left from that may be counted.
- The long run also had two requests refused with room at 9.3 s, and full stores that kept too few new prompts for the check of a rolling restart, [as they do after hogs](bugs/check_takes_eviction_for_loss.md).
- Records of cells at 6c33c7f8 had a 502 after the loss of only one engine, three 503s from a busy cell after a pause, and about 130 refusals in the backlogs after pauses of 11 s.
- Records at f4c0acae had a try that a pause had cancelled reported as 1,328 cached tokens, and a stream that was silent for 11.2 s after a cut of 8.4 s.
- By the code, a batch tenant's stream that has changed cells and then goes unread begins again as interactive.
- Chats with images on a split SGLang get a 502 if its `/tokenize` gives no ids for them. That has not been tried live.
- In a wrapped format, the null branch of an `anyOf` may accept any members, and references that begin with `$id` are not followed.
- One short fault run beside builds answered 91% after a cold start, where the limit is 95%.
- A pause of about 2.3 s counts as one of a stream's two lost engines, so a later loss ends it although the first is sound again.
- A resumed Responses stream is billed twice for its prompt's last partial block.
- If a home is killed and it or the next home is of 0.2.0, the tokens before the kill go unbilled.
- On live SGLang 1.0.1, a few streams of only partial characters ended in errors when they were broken near their end.
- A small prompt that shares its prefix with a running one of 13 s got a 429 at 9.3 s, twice.
- Two restores from one backup cannot run at once. An `up` just after a `kill -9` found its ports taken in 2 of 479 starts.
- By the code, a store's delayed `give_up` could delete blocks just after a retiring peer has counted on them, and a router's `--data` has no lock.
