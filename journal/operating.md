# What a fresh operator ran into

Every documented command was tried on 0.1.0, with odd but legal input. The API gave no wrong answer. The
faults were all around it, and none had shown in a test, because each test set one thing at a time.

## The format of `/metrics`

It was always OpenMetrics. Prometheus reads that, so the guess was that everything does. But
`curl | promtool check metrics` failed on every counter: the older parser looks for `# TYPE x_total`, and
OpenMetrics writes `# TYPE x`.

| Option | Cost |
|---|---|
| Keep it | The usual check fails, and plain parsers see untyped series |
| Plain text only when `Accept` names it | Breaks nobody, but `curl` sends `*/*`, so the check still fails |
| OpenMetrics only when `Accept` names it (chosen) | A strict OpenMetrics parser that sends no `Accept` must add one |

## Variables

clap counts a variable as a flag that was given. So `QUILLPATH_DIR` silently beat `status --admin`, and
`QUILLPATH_WORKLOAD` made `load --trace` an error. Asking each value's source where it is used would have
to be repeated for every pair. Instead the command line is parsed once without variables, and a variable is
attached only if no typed flag excludes its own.

`demo` parsed its flags without variables, but its nodes inherited them, so `QUILLPATH_TENANTS` gave a 401.
A process cannot safely change its own environment, and a switch for `up` would have had to reach both
the children and the check of their command lines. The demo starts itself again without them.

## Kubernetes without a container engine

A real API server and controller manager need no containers, and they found what schemas could not: the pods
broke the `restricted` standard. Reading the pods as made also showed that a router's default
`--request-mib` follows the host's memory, not the pod's. The pods' commands then ran in network namespaces
and bare roots, and all twelve were replaced in turn: 1,200 of 1,200 requests were answered. A new worker
took 3 s to become ready while it still heard of a router whose address had vanished.

## A search with no ceiling

A trace that only repeats its warm-up has no never-seen tokens, so its ceiling is endless, and the search
began at 80% of that. A workload whose step was too short to hold a request did the same, and made requests
until memory ran out. Climbing from the default rate instead would also have worked, but ten short steps
reach only ten times their start, so the user is asked for `--ramp-from`.

## Two limits on one response

The router allowed an engine's unstreamed response 64 MiB, and then gave a 400. But a bridge stopped reading at
16 MiB and failed the job, which sent it to the next engine. Each had its own page in the docs, and only
checking both against the code showed it. The bridge now gives the 400. Raising its limit would have meant
cutting a response into frames, for a client that can ask for a stream.

## Credit that came back

A test of an engine's restart failed once. A failed health check had ended the engine's credit, and the new
process passed the next one while the old process's proof had time left. Waiting for the credit to end before
restarting made a test that catches it. Voiding the proof whenever credit lapses would also have delayed credit
after every long prefill, so only a failed health check does.

## Left alone

`load` reads the tenants file and `cluster.json` with a few lines of its own. Sharing the server's readers
would make the simulator, which uses `load`, build SQLite, TLS and ZeroMQ.

## Every bound

The manual keeps only the bounds that an operator meets. These are all of them in 0.2.0, apart from the client API's.

| Where | What is bounded | Bound | What happens past it |
|---|---|---|---|
| Link | Connecting, and then proving the secret | 3 s each. While 256 connections are proving it, one that has not greeted gets 80 ms | The link is closed |
| | One message | 32 MiB | A request that would need more gets 413. Any other message closes the link |
| | Unsent prompts and engines' responses | 1 MiB | They wait their turn. Tenants get equal shares, and a message is passed by no more than its own length of its tenant's shorter ones. Tokens and progress pass them |
| | A router's silence | 12 s, or about 7.5 s if new connections to it pass | The node dials it again |
| | Other unsent bytes | 128 MiB, or 10 s in which none is taken | The link is closed, and dialled again |
| Events | The time for which a router trusts a node's last confirmation | 2.5 s. It asks every 0.75 s | The node's cache is not counted on |
| | Events that a node keeps for a router that missed them | 128 KiB for each router | The router *resyncs*: the node sends it a list of all the blocks that it holds |
| | Events unsent to one router | 8 MiB | They are dropped, and the router resyncs |
| | Events that wait in a router, on each of eight threads | 64 MiB, or 1 s | One node's events are set aside, and it resyncs later |
| Router | Nodes, routers and models | 32,768, 1,024 and 256 | More are not admitted |
| | The index | 8 GiB (`--index-memory-mib`) | Some blocks are not indexed, those in stores first |
| | Catching up with nodes at the start | 60 s, or 3 s with no progress. 7 s for the first worker, if it had some | The router is ready with the nodes that it has |
| | The growth of the queue at its [door](../docs/architecture.md#admission) | 2 s | 429, for the tenants that cause it |
| | A request's real wait for a token, its own compute aside | 9.3 s, or the tenant's `max_wait_s` less 0.7 s | 429, or `event: error` |
| | A worker's silence about a job | 2 s, and longer on a congested network | The job moves to a healthy worker, if there is one |
| | Waiting for a bridge whose link has ended | 0.3 s, or 0.6 s behind a proxy, and ten round trips. That is 2 s longer just after a cut, a pause or an earlier break, and a silent bridge gets 10 s in all | Its requests move. A stream that cannot ends with `event: error`, though behind a proxy only at its deadline |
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
| | One request | 16 MiB and 30 s | 413 or 408 |
