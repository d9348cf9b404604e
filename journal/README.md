# The journal

Each entry records one design decision: the problem, the options that were tried, their figures, and the wrong guesses. An entry describes the code of its own time, and [the manual](../README.md#documentation) describes today's. Start with [the prior art](00-prior-art.md), [routing](routing.md) and [leases](leases.md).

[bugs/](bugs/README.md) has a page for each bug, and [results/](#results) has full tables of past runs.

## Routing and the index

| Entry | Question and outcome |
|---|---|
| [00-prior-art](00-prior-art.md) | How do five production systems do this job? What we took from each, and where each breaks at our size |
| [routing](routing.md) | Which worker gets a request? The one with the least predicted time. Being able to move blocks is most of the gain |
| [blocks](blocks.md) | How are blocks named and checked? By secret-seeded keys, in runs that stay within a chunk |
| [leases](leases.md) | How does credit end within 5 s? Nodes echo the router's own clock |
| [index](index.md) | How does a router hold 480 million entries? In runs, with the writer dealing with holes |
| [stream-cost](stream-cost.md) | What do 2,400 event streams cost? Mostly wake-ups, so they have their own links and are read in batches |
| [decisions](decisions.md) | Why were decisions slow beside updates? More from waiting for a thread than for the lock |
| [partitions](partitions.md) | Must every router hold the whole index? No, a large fleet divides it by each prompt's first key |
| [fleet-links](fleet-links.md) | Why do 24 routers sink a fleet? The ledger's gossip, timeouts and a lease for every pair. Of two designs, we chose a relay |
| [relays](relays.md) | How do more routers cost a worker nothing? It reports through one, and routers share a trunk |
| [fleet-joining](fleet-joining.md) | How does a fleet start and recover? Slowness closes no link, and a stream goes on over the next |
| [restarting-all](restarting-all.md) | Why did a restart of all routers never recover? They could not reach each other behind the fleet's dials |
| [lost-credit](lost-credit.md) | What does a router do without its leases? It keeps streams in place, and holds what it cannot place |
| [placing-sessions](placing-sessions.md) | Where does a new session begin? Where it evicts least |
| [moving-jobs](moving-jobs.md) | Does moving queued jobs raise the rate? No, so it was left out |
| [eviction](eviction.md) | What should fast memory keep? What is likely to be hit, weighed by the cost of a miss. Prediction gains little |
| [restoring](restoring.md) | How does an evicted context return in time? By loading, computing and relaying at once |
| [cells](cells.md) | How does a fleet span regions? As several clusters, between which only prompts and answers cross |
| [finding-copies](finding-copies.md) | How does a lost region's conversation find its copy? Its cold home asks the heir |

## Admission and fairness

These are in order of time. Those from `admission` on describe today's design.

| Entry | Question and outcome |
|---|---|
| [overload](overload.md) | Whom should an overload refuse? An alarm in each router. **Superseded** by [scheduler](scheduler.md) |
| [congestion](congestion.md) | Why did a dip in the network collapse the fleet? Misses multiplied the traffic, so routers have a window. Its refusals were **superseded** by [door](door.md) |
| [scheduler](scheduler.md) | Can workers keep fairness by themselves? By tenants' debts. **Superseded** by [standing](standing.md) |
| [door](door.md) | Should a guess refuse a request? No, it only holds it. Its rules for overload were **superseded** by [admission](admission.md) |
| [standing](standing.md) | How is a quiet tenant protected from many busy ones? By labels from the router. **Superseded** by [admission](admission.md) |
| [seats](seats.md) | What if floods fill every seat? A thirteenth is kept free. Its labels were **superseded** too |
| [admission](admission.md) | Can one rule replace the exceptions? One usage number, one line, and shedding by cost |
| [order](order.md) | Why were quiet tenants still refused? The line was not served in its own order, and now is |
| [forgiving](forgiving.md) | Why did one cold prompt put a quiet tenant behind fifty floods? It was more than each of them got |
| [burst-or-overload](burst-or-overload.md) | Is a paused router's backlog an overload? No, an overload needs depth, and routers are told of pauses |
| [slow-workers](slow-workers.md) | Why did a slow host keep its share? Its measure drifted back while it idled |
| [link-grants](link-grants.md) | Why did long copies starve? Nothing bounded a link's whole queue |
| [seat-grants](seat-grants.md) | How many streams may workers without CPU take? As many as keep their pace |
| [finding-overloads](finding-overloads.md) | Why did shedding outlast a shortage? It began late, so routers find an overload sooner and tell each other |

## Deadlines and failover

| Entry | Question and outcome |
|---|---|
| [failover](failover.md) | What if a worker dies within a long prompt? Blocks are saved while it computes. Its deadlines were **superseded** by [request](request.md) |
| [request](request.md) | Who keeps the deadline? One state machine in the router, from the compute that workers report |
| [attempts](attempts.md) | How do the router and the simulator stay alike? The request owns its attempts, by id |
| [hedging](hedging.md) | When should a job leave a slow worker? It races a second attempt, in place of guessing |
| [relinking](relinking.md) | Must a broken link cut an engine's streams? No, both ends count updates and go on |
| [moving-streams](moving-streams.md) | Can an engine's stream go on elsewhere? Mostly, from its token ids, with a begun tool call forced |

## A router's cost

| Entry | Question and outcome |
|---|---|
| [memo](memo.md) | How is a known prefix not tokenised again? By a memo of the rendered text |
| [parsing](parsing.md) | How cheap can parsing and rendering be? Several fast paths, of which some were later removed |
| [histories](histories.md) | Must an agent's whole history be rendered at each turn? Not where the template's syntax proves it safe |
| [request-path](request-path.md) | How near its floor is a request? Agents' turns and refusals came nearer, and a seen chat hardly did |
| [decoding-heads](decoding-heads.md) | How does an odd HTTP/2 head harm only its own stream? It is decoded to plain bytes, and checked afterwards |
| [latency](latency.md) | What made the slowest 1%? Huge pages and the kernel's placing of threads, and no lock |
| [allocator](allocator.md) | Which allocator? mimalloc. [many-cores](many-cores.md) has the later rule for huge pages |
| [router-cpu](router-cpu.md) | Can a request's CPU be halved? It fell by an eighth. Its runners were **superseded** by [token-path](token-path.md) |
| [token-path](token-path.md) | Why did tokens take most of the CPU? Shared queues and many writes, so each core has a runtime and writes in rounds |
| [large-fleets](large-fleets.md) | Why had a large fleet become dearer? Idle wake-ups and a storm of copies |
| [many-cores](many-cores.md) | Do streams scale to many cores? Each change's gain, beside a measured floor |
| [router-overload](router-overload.md) | What should a router without CPU do? Queue requests before reading them |
| [router-shedding](router-shedding.md) | Why did a busy router answer nobody? Its backlog lay where it could not see it |
| [passing-load](passing-load.md) | How does a slow router get less? It tells its balancer a weight |
| [taps](taps.md) | Must a stream's task run for each batch? No, the link's reader writes its middle |
| [report-rounds](report-rounds.md) | What else wakes a router? Reports and lookups, which now come in rounds. Also why no lookup can be skipped |
| [own-workers](own-workers.md) | How does a chat take fewer packets? Each router streams from its own workers, if conversations stay with it |
| [body-passes](body-passes.md) | How near is a body to one read and one hash? Each pass, and what became of it |
| [builds](builds.md) | How is a release built? With thin link-time optimisation, and optionally a profile |
| [router-resources](router-resources.md) | What else runs out? Connections and memory, which are now shared out by tenant |
| [request-cost](request-cost.md) | Can one body exhaust a router? Not once values are counted and templates run on fuel |
| [cost-of-fixes](cost-of-fixes.md) | What did a long series of fixes cost? About a quarter more CPU for a long cached chat |

## The client API

| Entry | Question and outcome |
|---|---|
| [client-api](client-api.md) | How does a stream with stop strings resume? By holding back whole tokens. Also what a connection costs |
| [formats](formats.md) | Are Messages and Responses passed through? No, routers translate them to chats |
| [sessions](sessions.md) | What must that translation keep for an agent? Reasoning, calls beside formats, and unique ids |
| [inline-reasoning](inline-reasoning.md) | Is `</think>` the end of reasoning or a mention? The engine is asked, in place of guessing |
| [tokenising](tokenising.md) | Do routers render chats as engines do? Wide comparisons found the differences |
| [interfaces-timed](interfaces-timed.md) | Does any cost grow faster than its input? Pruning tenants did, and so do some chat templates |
| [unrendered](unrendered.md) | What if a router cannot render a request? Its keys need only be stable, so a placeholder serves |
| [model-counts](model-counts.md) | Whose token counts apply without the model's tokeniser? The engine's |

## Real engines

| Entry | Question and outcome |
|---|---|
| [bridge](bridge.md) | How can an engine's events be trusted? A bridge proves them by replay |
| [bridge-tokens](bridge-tokens.md) | What does a token cost a bridge? Mostly wake-ups, so it reads and sends events in batches |
| [batching](batching.md) | How is a batching engine kept fed? The bridge learns its latency and rate, and slices cold prompts |
| [long-prompts](long-prompts.md) | Why did two long prompts shut hits out? They filled each step, so the second is sliced |
| [slow-engines](slow-engines.md) | How is slow told from stalled? By what a step's prompts predict |
| [engine-seats](engine-seats.md) | Who waits inside an engine? The bridge no longer guesses, and sends no more than the seats |
| [unstreamed-first-token](unstreamed-first-token.md) | When has an unstreamed answer begun? It is inferred from gauges and events. **Superseded** by [folding](folding.md) |
| [folding](folding.md) | Can a whole response be made from a stream? Yes, where the two are known to agree, so its start is no longer inferred |
| [stop-strings](stop-strings.md) | Who applies stop strings? vLLM still stops, and the bridge trims the text |
| [served-credit](served-credit.md) | How are sessions kept without matching events? The bridge credits the keys that its engine served |
| [engine-capacity](engine-capacity.md) | How much does an engine hold? What it says of every tier, in its own tokens |
| [slots-and-windows](slots-and-windows.md) | What of llama.cpp's slots and hybrid models? Each has its own rule for credit |
| [sharing-an-engine](sharing-an-engine.md) | When may tenants share an engine? When it shows that no cache lies behind it |
| [first-tenant](first-tenant.md) | Who gets an engine that cannot be shared? The first tenant, recorded under its weights' name. **Superseded** by [declared-owners](declared-owners.md) |
| [declared-owners](declared-owners.md) | Who may hit such an engine? Only an owner that a flag declares |
| [declared-weights](declared-weights.md) | When may two engines share an answer? Under one declared version, with the probe as a veto |
| [adapters](adapters.md) | What of an engine that mixes adapters? They are not offered, and take no turns |
| [one-window](one-window.md) | Which window does a request get? Its name's, which is declared or fixed by the first engines |
| [finding-tokenisers](finding-tokenisers.md) | Whose tokeniser is a folder? The engine names it, and each is checked against the engine |
| [bridge-parts](bridge-parts.md) | How is a bridge divided? Into its facts, its watch and its relay |
| [strangers](strangers.md) | What does a bridge know of an engine after a silence? Nothing, until it has been listed and tried again |
| [many-engines](many-engines.md) | Can one bridge serve many engines? Yes, with a task and links for each |
| [groups](groups.md) | How do several bridges divide them? By rendezvous hashing |
| [pods](pods.md) | How are engines found in Kubernetes? By label, and known by their pod's UID |
| [split-prefill](split-prefill.md) | Who joins a prefill to its decoding? The router, with each side leading in turn |
| [kv-plugin](kv-plugin.md) | How do vLLM's blocks reach the store? By a connector that verifies first. Its loads were **superseded** by [loading-in-pieces](loading-in-pieces.md) |
| [loading-in-pieces](loading-in-pieces.md) | Must a long load stop the engine? No, its pieces go into vLLM's own prefix cache |
| [kv-transfer](kv-transfer.md) | Can blocks move twice as fast as with the peers? No, the peers are already near plain TCP |
| [host-tier](host-tier.md) | How does the store serve any kind of model? Behind vLLM's own host tier, which handles the layouts |

## The store

| Entry | Question and outcome |
|---|---|
| [store](store.md) | Which storage library? None: a catalog in memory and a log of our own replaced SQLite |
| [store-eviction](store-eviction.md) | How do tenants share a store? By equal shares that yield to tenants who reuse blocks |
| [store-membership](store-membership.md) | How are hits kept when stores join or leave? Stores both move chunks and ask each other |
| [secrets-between-stores](secrets-between-stores.md) | How do stores tell two block secrets' chunks apart? Each chunk says which secret it is of |
| [store-deletion](store-deletion.md) | What may delete a block? Only eviction, a purge or proven damage |
| [store-restore](store-restore.md) | May a backup be copied into a running store? No longer: a restore is offline and verified |
| [handover](handover.md) | What does a store's exit status say? 0 only if others have all its blocks |
| [store-copies-of-disks](store-copies-of-disks.md) | Can a disk be told from its copies? By its count of starts, unless the original stays idle |
| [copies](copies.md) | How is a store's loss softened? Each chunk's home offers a copy to another host |

## Tenants and names

| Entry | Question and outcome |
|---|---|
| [names](names.md) | Where is a name's meaning kept? In a ledger that every node merges. Its rules for tenants were **superseded** by [identity](identity.md) |
| [holders-trail](holders-trail.md) | Can a name's holder be inferred from edits? The last attempt. **Superseded** by [identity](identity.md) |
| [identity](identity.md) | Whose is a cache? It follows from the entry as written, and only commands erase |
| [tenants-file](tenants-file.md) | How do commands edit the file, and what does a bad one do? They change one entry, and a mistake undoes no revocation |
| [terms](terms.md) | What does a removal revoke? The name's term, which covers every earlier key in any file |
| [cluster-ids](cluster-ids.md) | How is a cluster or a disk recognised? By minted ids, and by no name, address or path |
| [catching-up](catching-up.md) | When may a router serve? Once it has heard a copy that has every confirmed command |
| [migrate](migrate.md) | Who reads old formats? One command, after one stop, and no running node |
| [limits](limits.md) | How does a limit hold across routers? One router decides for each tenant, and another keeps a copy |
| [passing-counts](passing-counts.md) | How do routers catch up on many counts? Each says what it lacks, and gets that in pages |
| [people](people.md) | How do 500 people share a tenant? A provider is one more key, and a day's budget uses a minute's machinery |
| [usage-and-traces](usage-and-traces.md) | Who used what? Keys have names, a command sums the log, and routers export spans |

## Running a cluster

| Entry | Question and outcome |
|---|---|
| [launcher](launcher.md) | How does `up` choose ports? It claims them with abstract sockets, which end with it |
| [link-security](link-security.md) | What does a link prove? A shared secret, by challenge and response, with TLS on offer |
| [upgradable-wire](upgradable-wire.md) | How do two releases talk? Each struct and variant carries its length |
| [chart](chart.md) | How does Helm make secrets that survive a rollback? By hooks that render only once |
| [packaging](packaging.md) | What is a release? A static binary, and an image with little else |
| [one-file](one-file.md) | How does a file configure a node? Its keys become flags |
| [draining-a-worker](draining-a-worker.md) | Who enforces a drain? The worker, by an order in the ledger |
| [slow-requests](slow-requests.md) | Why was a request slow? Its line in the log has the stages and the reasons |
| [earlier-releases](earlier-releases.md) | The changelog up to c50942ea |
| [monitoring](monitoring.md) | How does any router show an incident? Routers trade summaries every second |
| [canaries](canaries.md) | Where does a version's share live? In the ledger |
| [operating](operating.md) | What did a new operator run into? Faults in metrics, variables and manifests. It also lists every bound |

## Measuring and testing

| Entry | Question and outcome |
|---|---|
| [workloads](workloads.md) | What traffic is fair? Mostly short turns, with a few cold prompts that carry much of the work |
| [measures](measures.md) | How can a client judge a run without flattering it? By never-seen tokens, and a bound on work left over |
| [planning](planning.md) | How does `load` learn a real engine's speed and memory? It measures them through the router |
| [fault-checks](fault-checks.md) | Do real processes keep the promises? An independent harness, what it found, and which checks were wrong |
| [proof](proof.md) | Does a checker that shares no code with the project agree? On answers, tenants and stored blocks, yes. It found refusals with room |
| [simulation](simulation.md) | How are rare faults and huge fleets tried? One simulator runs the product's own decisions |
| [peers](peers.md) | How do other routers get a fair chance? By tuning them. Nearly every mistake had flattered us |
| [scale](scale.md) | What broke on the way to 40,000 requests a second? Routers' front doors, and not routing |
| [full-size-streams](full-size-streams.md) | Do editors' streamed chats hold at full size? The plan, and the one command for each host that runs it |
| [proof-of-0.3.0](proof-of-0.3.0.md) | Does a new record under faults agree for 0.3.0? It found no leak and no wrong answer, but stale credit behind a one-way cut |
| [earlier-cases](earlier-cases.md) | Do the cases of earlier independent tests still hold, and which did a ruling make obsolete? |
| [where-the-time-goes](where-the-time-goes.md) | At full size, where does the time of each phase, request and machine go, beside the limit? |
| [passing-load](passing-load.md) | How does a router that is short of CPU get its balancer to send it less? |
| [generator-cost](generator-cost.md) | What does a streamed chat cost the generator, and why not less? |
| [three-regions](three-regions.md) | Do cells hold at full size? Not at 8,000 a second on machines that were short of CPU |
| [crates](crates.md) | How is the code divided? By role, with the decisions in crates that do no I/O |
| [tests-after-0.2.0](tests-after-0.2.0.md) | What did independent tests of 0.2.0 and its fixes find? Every group of fixes had regressions |
| [tests-after-c50942ea](tests-after-c50942ea.md) | What did the redesigns break? Mostly what they newly allowed, where a few real cases had stood for all |
| [tests-after-a2ddcd25](tests-after-a2ddcd25.md) | What did the work on links, speed and overload break? No answer, but several refusals and hits |
| Tests of [operating](tests-of-operating.md), [people](tests-of-people.md), [the host tier](tests-of-host-tier.md) and [faults](tests-of-faults.md) | What did the features for operators, and the work on recovery, break? A leak, two ways to a wrong answer and two false successes, all fixed |
| [weakened-checks](weakened-checks.md) | What became of the tests that had been eased? Each is strict again, and one hid a bug |
| [documents](documents.md) | Where did the documents of 0.2.0 disagree, or promise less than before? How each place was settled, and the bugs that stood as limits |
| [set-aside](set-aside.md) | Which work after 0.2.0 was taken out again, and where is it? |
| [tests](tests.md) | How do the tests stay quick? They run in parallel lanes |
| [steady-tests](steady-tests.md) | Why do tests fail on a host that stalls, and which still do? |
| [small-ci](small-ci.md) | How does CI fit on eight cores? Its tests mostly wait, so sixteen run at once |

## Details behind the manual

The manual keeps promises, limits and formats. These have the mechanisms and corner cases.

| Entry | Covers |
|---|---|
| [the design](details-of-the-design.md) | The rules and constants behind the architecture |
| [the API](details-of-the-api.md), [prompts](details-of-prompts.md) | Conversions, refusals and templates |
| [tenants](details-of-tenants.md) | Keys, limits and the request log |
| [the bridge](details-of-the-bridge.md), [engines' blocks](details-of-engine-blocks.md) | Trials, seats, moves and the plug-in |
| [the store](details-of-the-store.md) | Moves, copies and disks |
| [operations](details-of-operations.md) | Purges, names, health, cells' homes and the bounds of inner queues |
| [load](details-of-load.md) | Workloads and measures |

## Results

These are the full tables behind [the benchmark pages](../docs/benchmarks/). Each names the build that it measured.

| Runs | Measure |
|---|---|
| [sustained](results/sustained.md) | Each workload's sustained rate |
| [agents](results/agents.md) | Coding agents' sessions for each worker |
| [peers](results/peers.md), [peers-runs](peers-runs.md) | Other routers on the same engines, and every step behind the medians |
| [fairness](results/fairness.md), [congestion](results/congestion.md), [simulation](results/simulation.md) | Floods, tight links and simulated fleets |
| [faults](results/faults.md) | Long fault runs and fuzzing |
| [api](results/api.md) | The cost of each kind of request, floods and limits |
| [router](results/router.md), [tokens](results/tokens.md) | A router's CPU for requests beside its peers', and for streamed chats |
| [bridges](results/bridges.md), [streams](results/streams.md) | 1,000 engines behind three bridges, and 2,400 workers' events |
| [index](results/index.md) | The index beside SMG's and Dynamo's |
| [store](results/store.md), [kv](results/kv.md) | A store's speed for stand-ins' blocks, and for engines' |
| [engine-blocks](results/engine-blocks.md) | The plug-in on live vLLM |
| [cells](results/cells.md), [one-machine](results/one-machine.md), [shedding](results/shedding.md) | Cells, a fleet on one machine, and a router past its capacity |
