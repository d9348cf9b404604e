# A crate for each role

**Problem.** `core` and `server` had about 40,000 lines each, and held every role. Nothing stopped a store from importing the router's API. The README's first command compiled for six to nine minutes,
because its last steps each ran on one core: SQLite's C (139 s on two busy cores), `server` (192 s) and the link with LTO (352 s).

**Options.**

| Option | Result |
|---|---|
| Thirteen crates, by role | Chosen. Six hold decisions and have no I/O, and the four kinds of node compile side by side |
| `opt-level = 0` for SQLite | Chosen. Its C takes about 12 CPU-seconds, and it only reads one old format |
| No LTO in `release` | Rejected. It saves a router 5 to 15% of its CPU, so what is installed keeps it |
| A `quick` profile without LTO, for the demo and for development | Chosen |

Seven cycles had to be broken first, all by moving a few constants and types down into `core`. A script moved the files and rewrote the paths, and behaviour did not change.

**Figures.** On a fresh machine with 32 cores, downloads included and without LTO, 92908b1b built in 143 s, and this release in 92 s. A second pair, with the Kubernetes client added, took 124 and 91 s.
So most of the gain comes from leaving LTO out, and the split and SQLite's setting together give the last third. They were not timed apart.

**What a large fleet costs afterwards.** These are three runs of each commit in turn, of streamed chats at 1,500 a second through 2,400 workers and four routers on 32 cores, without LTO.
The later commit also has declared identity, the extensible wire and the single request driver. No request was refused, and no answer was wrong.

| | 92908b1b | 511e8c35 |
|---|---|---|
| Routers' CPU-ms a chat | 6.42, 6.39, 6.52 | 6.82, 6.32, 6.78 |
| Workers' | 8.94, 8.89, 9.14 | 9.31, 8.51, 8.85 |
| Extra wait at p99, s | 0.32, 0.27, 0.30 | 0.51, 0.19, 0.25 |
| Warm-up, CPU-s of all nodes | 1,978, 1,807, 1,878 | 1,930, 1,508, 1,580 |

The routers' median is 5% higher, and the ranges overlap. It is also 5% higher with 240 workers at 300 chats a second (9.11 to 9.33 ms against 8.86 to 9.13), so the cost is probably real. **A wrong guess:** the ledger's news of each new tenant had been thought a main cause of the dear warm-up, which took 540 to 659 CPU-s at 9bb35fe.
That news is gone, and the median fell by only 16%. Most of the slowdown of large fleets has another cause.

## Repeats, and what was left apart

A search for runs of six equal lines found only traits' signatures in the product. A reading by hand found more.

| Logic | Outcome |
|---|---|
| A map of two generations, in five crates | One `Recent`. Four of them dropped the old table and grew a new one, and the fifth used it again, which all now do |
| The 45,000 tokens of a small prompt, in three crates | One constant |
| Rendezvous hashing, for stores, arbiters, partitions and cells | Left. Each is one call of a hash and a `max_by_key`. They differ in what is the seed, and one has weights. One function would move stored chunks, or split a fleet during an upgrade |
| Links between routers, for questions, quotas, summaries and cells | Left. They share `Network::dial`. The rest is a map from addresses to tasks, and each has its own rule for when a link is dead |

`api` reached 9,958 lines, so the tenants file became the crate `tenants`. It had used nothing else of `api`.

The `blocks-v4` mark and the empty folder `tenants.json` stay, though only earlier releases look at them. Without them, one that is started on today's folder would delete blocks, or give a tenant's cache to another.

## Layers inside `bridge` and `api`

**Problem.** Many of their files imported each other, so none could be read first. A script counted the files in each cycle of `use` lines and paths.
It leaves out tests, follows re-exports to their source, and counts a parent's use of its child. A review of c50942ea, which counted otherwise, gave 20 and 14.

| Files in each cycle | c50942ea | Before this step | After |
|---|---|---|---|
| `bridge` | 39, 3 | 9, 7, 4, 3, 2, 2 | None |
| `api` | 32, 3, 3, 2, 2 | 34, 3 | 3 |

Nearly every cycle came from a file that held both a type and its highest user. `Api` lay beside `serve`, `Service` beside the handler, and `RelayJob` beside the job's whole course. Each type moved down into a file of its own.
Only two signatures changed: a `Pass` holds the tenants in place of the whole `Api`, and a `Digest` takes the two fields that it reads.

**What it does not show.** Calls of methods are no imports. `Service`, `RelayJob`, `Engine` and `Bridge` still have methods in many files, which may call each other. Some private fields became visible to their folder.
The request log and its spool and reserve, which share one lock's state, still form a cycle.

**A miss.** `bridge` was to end below its 13,243 lines of c50942ea, and has about 14,100. The flags for earlier routers were three lines of it, and the new files' imports added about 45.
A search for public names that occur only once found none in the product.

`Claim`, `Line` and `Head` now each name one type that other files can use: the scheduler's, admission's and the catalog's.
