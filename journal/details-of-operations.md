# Details of operations

These are the exact rules behind [the operator's pages](../docs/operations.md), which give only what an operator can act on.

## `up`

`up` starts one process for each node, and stays in the foreground. Before that it checks its flags, the
tenants file, the tokeniser, the free disk and the limit on open files. If a node cannot start, `up` quotes
that node's log and stops the rest.

Nodes' data is kept under their names, which begin with
`--name-prefix` or `--advertise`. `up` refuses a folder that holds data under another prefix, since no purge would reach it.

Stores that `up` starts only because they have data take nothing from the size that is given, and keep what they hold. A node that is started again from its `argv` keeps a small process, `quillpath watch-up`, by which it ends with `up`. The nodes inherit `up`'s variables, which it writes into their `argv` as flags.

Workers dial routers, stores and each other. Routers dial routers, and stores dial stores.

## A router's weight

A router that is short of CPU while most others are not asks for less than its share, within about a second and before it refuses. It asks for all again 5 to 15 s after the shortage. When all routers are busy, all keep their weights.

## Ids and members

| Who | Comes by the id |
|---|---|
| Routers and stores | From `--cluster-id`, which they need |
| Workers and bridges | From `--cluster-id`, or else from the first router that they reach. They keep it until they exit |
| `up` | From `DIR/cluster.id`. It mints one for a new `DIR`, and never for one that has nodes' folders |
| `up --join` | The same, but for a new `DIR` it asks the routers that it joins |
| Cells | Each is a cluster, with an id of its own. `up --cells` keeps them in `DIR/cluster.CELL.id` |

| A node | Stays on the list |
|---|---|
| A router that is stopped with SIGTERM | Only if no other router of its cluster answers and goes on. `up` also strikes off the routers that a smaller `--routers` leaves out |
| A router that is killed | Yes, since it cannot be told from one that is cut off and still serves |
| A store | Yes, since its disk has blocks |
| An engine that cannot forget | Yes, for purges of the tenants that it may hold |

A router that starts serves nobody, and takes no command, until it knows every command that was confirmed before. Meanwhile clients get a 503,
and its log says what it waits for. Any one of these is enough:

- a router that serves, which it finds by `--join`, the ledger or its workers;
- a store or router whose disk has been listed ever since it saved its copy;
- its own folder, if that is listed. It still waits up to 2 s for one of the above, in case the folder has come from a backup;
- any copy, even a running worker's, if that lists nobody else who could speak.

## Purges

The requests of a tenant whose entry is deleted end after 2.5 s. The 2.5 s are for a file that is being rewritten. They stop while the file is invalid or blank, and start again whenever a name that vanished with the others returns.

Each command erases the blocks of every id that the name has had, from workers' fast memory, routers' memos, bridges' staging memory and stores' disks.
A node that is down erases its part when it returns. A router that hears of a purge late ends the tenant's requests then.

The commands are safe to repeat, and `purge` also takes one of the tenant's keys. They exit with 1 if:

- a linked worker, or a cell, store or router, has not confirmed within 5 s;
- no worker or store has confirmed, or no disk has a record of the purge;
- an engine that ignores salts serves the tenant. The other nodes erase their blocks. Empty that engine and forget it, and run the command again;
- a store holds blocks that name no tenant;
- `purge` is given text that is empty or has white space at an end, and no tenant has that name;
- `purge` is given a revoked key, or text that is one tenant's name and another's key;
- `purge` is given a name that no router or store knows, with or without a tenants file. It then purges nothing. They know a name that is in a router's file, has made a request since a router started, has blocks in a store, or has been purged before. Add `--unlisted` if it is no slip;
- `tenant remove` is given an old copy of the file, and a router serves the name's next holder.

## Drains

A drain goes by the worker's name, or in a `--group` by the engine's address or pod. For a loopback engine in a group, it goes by the bridge's host name too. The command exits with 0 once the worker has no job from any router, and every router and store has saved the order.

## Models' names

| Who defines a name | When |
|---|---|
| An `up` with routers and workers, and no `--join` | Once all its nodes have started. It uses its own flags, and overrules what came before |
| A router with `--expect-model NAME=PROFILE` | When such a stand-in first arrives. It turns other stand-ins of that name away. `up` gives its routers this flag, from its own `--model` and `--profile` |
| Any router, for a real engine | One second after the first engine of that name arrives |

No stand-in's own word defines a name. Until it is defined, requests for the model get a 503. If routers that cannot hear each other are given different
`--expect-model`s, the earlier definition by their clocks wins when they meet.

`quillpath redefine` exits with 1 while a listed router has not heard of it. The router that is asked supplies the tokeniser, so give `--admin` to choose one. The old workers get no new requests, and are turned away
once the answers that they could finish have ended.

A name is not awaited at all if its worker gives it up, or comes back without it under the same `--name` or `--group`.

## The ledger

A running node writes its file again if that is deleted, damaged or replaced by an older one.

Nodes that link send each other only the parts in which their copies differ. Commands and definitions pass at once.
Which disks are listed, and who has served a name, may take 0.1 s for each router to reach a worker, or 0.4 s while nodes are joining. It takes 0.3 s for each to pass on to a router that has not joined the first. A command does not wait for either.

## Migration

- Give the secret that the routers last had, and change it only afterwards. A router's folder is refused under any other. A store's own secret works too, but the store's copy of the ledger then counts only once a router has sealed it. So use the whole secret if no router's folder is left.

The command is safe to kill and to repeat, and leaves a stamped folder alone. It refuses a folder that a node is using. A router from before 0.2.0 may not show that it is running, so make sure that those have stopped.
It also refuses a router's folder whose ledger is damaged: move that file away, and the router takes a sound one from the cluster.

`--from` is the `--dir` of `up`, or a node's `--data`, before or after its migration. It may be repeated. A key that had two caches under 92908b1b keeps the one that was in use. Limits forget the last minute's usage.

Releases 0.1.0 and 674b11b kept blocks in `blocks-v1.sqlite`. Converting that needs as much free disk as the database takes, and about a second for two million blocks. The database is then deleted, since no purge would reach it.
Reads that fail for under 30 s lose nothing, and damage loses only the blocks that it touches. A database that lies beside newer blocks is left alone.

## Health

| Verdict | When |
|---|---|
| Outage | A model has no worker that takes requests, every router is draining, or at least half of all requests are refused, fail or time out |
| Degraded | At least 1% of requests are refused, fail or time out, a node is broken or misconfigured, a worker gets no answer from a store at its `--advertise` address, a store has been unable to confirm a purge for 10 s, or a router reaches under half as many workers as another does |
| Healthy | None of that is so |

A cell with no workers is only degraded while another cell takes its requests, unless it has lost a model that no such cell serves. A router's expired certificate degrades health too.

A request *times out* if its client leaves with no token after 2 s more than its own work takes. That is its whole prompt at the mean pace
of the model's workers, and an engine's unstreamed answer of the tenant's usual length at 50 tokens a second. Any wait that `max_wait_s` adds is allowed too.
From a saturation of 0.9, any client that leaves with no token counts. A single time-out changes no verdict, and one tenant's make no outage while the others are answered.

Nodes that are lost or have left stay listed for a day, with the time at which they went. A lost node keeps
the cluster degraded for an hour, or until a node of the same name joins. Routers keep this list in
memory and tell each other of 64 lost nodes a second, so a restarted router soon agrees with the others. If all
routers restart at once, the list is lost. A bridge appears once its engine has loaded.

An overload is shed from the largest tenants, even if none of them has sent more than usual. So when at least 30% of the
computed tokens had been cached before, the verdict names the loss of cache as the cause, and no tenant.

Tenants are ranked by their largest share of any one resource: compute, links, memory or decoding seats.
The share is given for the last 10 seconds, with the work that is queued at workers added. It is also given for the last
minute, so that a tenant that sends one huge prompt now and then still shows. Memory counts each open request's whole prompt, even where prompts share blocks.
The tenants that are refused most are listed too.

## Causes of misses

Routers remember prefixes in chunks of 1,024 tokens, so a prompt's
last, partial chunk counts as never seen. With 64 workers or more, they remember only a sample of the chunks. Their history covers
at least four times as many tokens as the fleet's default fast memory holds, and nothing from before they started.

## Saturation

*Saturation* is demand divided by capacity, for whichever resource of a model's workers is fullest. If they have several roles or versions, the fullest counts.

| Resource | Demand |
|---|---|
| Compute | The time that workers spent on prompts in the last 10 s, answered or not, plus any queue that idle time could not clear |
| Decoding | The time that streams lost to other work. It is full when they run at a third of the pace of one alone |
| Links | As for compute, on each worker's busier link |
| Memory, seats | What open requests hold or wait for. For an engine these are its own figures |

Requests that are refused or time out count too, but at most double the figure. Past 1 it overstates how many workers are missing.

## Cells

The first router authenticates a request and sends it to its conversation's *home*, which answers, charges and logs it.
The home is a cell of that router's region that serves the model, or failing that of another region. It follows from the tenant, the salt and one of these:

| Request | Key |
|---|---|
| With a session header or `prompt_cache_key` | That |
| Any other chat | Its text to the end of the user's first message, up to 64 KiB |
| A plain prompt | Its first 64 KiB (80 as token ids), or 256 bytes until it is that long |

- A key with over an eighth of a cell's requests gives way to a longer opening, so a hot repository spreads by session.

A home chooses the version and the kind of engine among those of all cells. If only another cell has such an engine running, the request goes there.

A cell that joins a fleet in use, or returns after 10 s, fills over `--cell-ramp-s` (300 s), and a drain takes as long.
After a partition, only a cell that was alone against several fills so slowly.

A router that dies while its engine has a request counts as one of the two engines that may fail at it, unless that engine's bridge still answers another router of its cell.

While any cell is lost, a home that lacks 8,192 tokens of a prompt shows it to the cell that would have its copy, in whatever region, and sends the conversation there if it does. So clients may turn to any region.

A tenant's limits hold for the whole fleet. Each cell may use an equal part of what is left, and the parts are renewed four times a second. A request waits for other cells
  only if it would otherwise be refused, or while a cell is reached through a third. In a partition each side allows the whole limit, so *n* sides can admit *n* times as much.

## Sizing: an example

This is worked out from [the rules](../docs/operations.md#sizing), for 2,400 stand-ins and 40,000 requests a second. It is not a measurement.

| Resource | Need |
|---|---|
| Workers | At 450 computed tokens a request, 1,700 are enough. The rest are for cold starts and failures |
| A worker's memory | Up to 122 MB, for 200,000 blocks of 256 bytes |
| Stores, for editors | 1.9 billion blocks, in 810 GB of disk and 17 GB of memory |
| Routers | 80 cores, or 100 over HTTP/1.1, and a spare router. Eight routers or more divide the index, which saves memory but not CPU |
| A router's open files | Over 4,800, plus clients |

Tokenising keeps about 10 MB for each of a router's threads, which a `--request-mib` below 341 may not cover.

## Bounds

| Where | What is bounded | Bound | What happens past it |
|---|---|---|---|
| Link | Connecting, and then proving the secret | 3 s each. A node gives a known router 60 s for the second, and so does a listener. While 256 connections are proving it, each gets 3 s, or 80 ms if it has not greeted | The link is closed |
| | One message | 272 MiB | A request that would need more gets 413. Any other message closes the link |
| | Unsent prompts and engines' responses | 1 MiB | They wait their turn. Tenants get equal shares, and a message is passed by no more than its own length of its tenant's shorter ones. Tokens and progress pass them |
| | A router's silence | 12 s, or about 7.5 s if its host does not answer and yet new connections pass | The node links again |
| | A host's silence | 10 s with bytes in flight, and 60 s on an idle link | The link is closed |
| | Other unsent bytes | 128 MiB, or 10 s in which none is taken | The link is closed, and dialled again |
| Events | The time for which a router trusts a node's last confirmation | 2.5 s. It asks every 0.75 s | The node's cache is not counted on |
| | Events that a node keeps for a router that missed them | 128 KiB for each router | The router *resyncs*: the node sends it a list of all the blocks that it holds |
| | The time for which a router keeps the index of a node that has no link | 3 s if it has hung up, 70 s while its host answers, and otherwise 10 s | The router resyncs when it returns |
| | Events unsent to one router | 8 MiB | They are dropped, and the router resyncs |
| | Events that wait in a router, on each of eight threads | 64 MiB, or 1 s | One node's events are set aside, and it resyncs later |
| Router | Nodes, routers and models | 32,768, 1,024 and 256 | More are not admitted |
| | The index | 8 GiB (`--index-memory-mib`) | Some blocks are not indexed, those in stores first |
| | Catching up with nodes at the start | 60 s, or 3 s with no progress. 7 s for the first worker, if it had some | The router is ready with the nodes that it has |
| | The growth of the queue at its door | 2 s | 429, for the tenants that cause it |
| | A request's real wait for a token, its own compute aside | 9.3 s, or the tenant's `max_wait_s` less 0.7 s | 429, or `event: error` |
| | A worker's silence about a job | 2 s, and longer on a congested network | The job moves to a healthy worker, if there is one |
| | Waiting for a bridge whose link has ended | 0.3 s, or 0.6 s behind a proxy, and ten round trips. That is 2 s longer just after a cut, a pause or an earlier break, and a silent bridge gets 10 s in all | Its requests move. A stream that cannot ends with `event: error`, though behind a proxy only at its deadline |
| | A new request's wait for any worker | 1 s, or until 2.6 s after a proxy has closed a bridge's link. For 9.3 s after the router's own pause of a second or more, until its deadline | 503 |
| | Engines that fail at one request | 2 | 502 |
| | Updates of a stand-in's job that its client has not read | 4,096 | The job is cancelled, and starts again from the client's place |
| | An engine's events that its client has not read | The tenant's part of `--request-mib` | The job is cancelled, and the stream ends with `event: error` |
| Worker | Jobs before their first token, and answers in progress | 1,024 and 65,536 | New jobs are handed back |
| | Blocks that running jobs hold | `--blocks-per-worker` | New jobs are handed back |
| | Links to peers, from peers and to stores | 16, 64 and 1,024 | The idlest is closed |
| | A peer's silence during a copy | 0.4 s, and up to 2 s on a slow network | The store is asked instead |
| | A peer's lag behind the pace of copying, or of computing | 3 s | The store is asked instead |
| | Copying that is queued for peers | 1 s, or 256 copies | Peers are turned away |
| | Blocks that wait to be written to the store | 20,480 | They are dropped and counted |
| Store | Writes that wait for the disk | 128 MiB | They are dropped and counted |
| | Reads that wait for the disk | 4,096, or 2 s | They are answered as misses |
| | Links that move engines' blocks at once | 224 | The others wait, and are refused if none has ended for 0.5 s |
| Bridge | Waiting requests, and their bodies | 1,024 and 256 MiB | New requests are handed back |
| | One answer's bytes that its router has not confirmed | 2 MiB, and one more event or response | The engine's response is not read meanwhile |
| | Keeping requests for a router whose link has ended | 20 s, 10 s if its proxy turns links away, or 1 s once its own address answers without it | They are cancelled |
| Admin API | Connections | 256 | 503 |
| | One request | 16 MiB, or 256 with images, and 30 s | 413 or 408 |
