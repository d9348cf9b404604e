# Checking the promises from outside

## The problem

Unit tests and the simulator share the product's idea of the world. The promises are about what clients and
`/explain` show while real processes fail. So `bench/faults` shares no code with the nodes: it has its own
model, HTTP client and traffic, writes down everything, and judges the record afterwards. Its author wrote
none of the product. A record can be judged again with other checks, which settled every dispute below.

## Choices

**Network namespaces, not proxies.** Nodes learn each other's addresses, so a proxy can cut a node off only if
every listener has one and it can tell who dialled. Instead each node has a namespace, and a partition is a
routing rule that drops real packets, acknowledgements included. It costs no CPU. The same namespaces give
each store a small file system to fill, and end every process with the run. The kernel here had no `netem`.

**A tap for single messages.** TCP never loses or repeats one message, so a proxy on a few nodes does. It
also makes the worker that heartbeats and never answers. It first pinned the wire's version, and broke twice
in half an hour. It now reads the tags from the source, and a run fails if a tap touched nothing.

**Staleness is measured against the holder.** Markers are planted, and both routers and holders are sampled.
A worker is chosen as a victim because it holds a fresh marker, which is then sampled every 40 ms. The reverse
is checked too, or a router that credited nothing would pass.

**Refusals are checked.** A fleet that refuses everything keeps all five promises. Every product bug that
the harness found but one was of this kind.

**The short run's size.** Ten workers and three routers took 1.7 cores before the flood began. On two cores
the harness then timed its own delays, and reported waits of 17 s. Eight workers, two routers and slower,
shorter answers take 1.05 cores, and 1.25 in the flood. `client_lag_s` says when a run was starved. Two runs
side by side on a machine at load 65 still were, by 3 s, and failed; one had two waits of 11 s.

## What it found

| Finding | Cause |
|---|---|
| At 5×, goodput fell to 0.48 of the sustained rate, a quiet tenant lost 24 to 55%, and service took 9 s to return | Costly misses were admitted before cheap hits. See [overload.md](overload.md) |
| A refusal 10.7 s after a router woke, once in 321,000 requests | Buffered requests were dated from when they were read |
| A woken router ended a stream that workers could have finished | Its own pause had used up the stream's patience |
| The largest tenant was refused at 90% load, 20 s after a burst | Its own deferrals kept fair shares in force |

There were two runs of 20 minutes. The first, of c6b7a6e, kept the five promises through 478,573 requests, but
failed its overload checks with its clients 8 s behind. The second is in docs/benchmarks/faults.md. Its narrowest
margin was service 2 s after a flood: 95.3% answered, against 95%.

No run of the unbroken product gave a wrong answer or a block across tenants.

## Checks that were wrong, and excuses that were

Each change to a failing check was read by someone else, who turned two down and tightened two.

| The check said | Proposed change | Outcome |
|---|---|---|
| Work in flight was credit that its holder lacked | Do not compare it with holdings | Kept, with a new check that it ends with its request |
| A frozen router's `event: error` had no cause | Excuse it | **Turned down.** The router was fixed |
| Refusals after a router woke had room | Its backlog is a real overload | Kept, for 3 s and not 11, and service must then be back |
| Clients that left did not free their workers | The fault began before the last one had ended | Kept, with a check that they really left |
| Refusals 10 to 20 s after a flood had room | Measure room by the work still owed | **Turned down:** a fleet that admitted too much would excuse itself. That led to the latch above |
| The same, after the latch was fixed | The flood had aged every tenant's repositories six times as fast. Never-seen tokens offered were 92 to 105% of the ceiling, not 74% | Kept: the flood has its own repositories, and the load offered is a figure. Quiet tenants now meet fewer cold prompts during a flood, so earlier fairness figures are not comparable |
| A store was credited 9.3 s after an eviction | A full store had taken a spill and dropped it between two samples | A store is not compared within 1 s of a spill of those blocks |

One check could never fail: attempts on a slow fleet were divided by all requests, most of them refused at
once, and came to 0.11. Divided by those that were taken, they are 1.0.

The store's test of damaged heads had also been changed after it failed. The old form was wrong: with a
catalog of 200 blocks a run's own ancestors can fill it, and with 10,000 the old demand held for 30,000 cases.
The new form never made that demand without its exception, so the test now uses both sizes.

## Failures that others have reported

These are 26 reports from the trackers of other routers and caches. A name with hyphens is a fault of
`bench/run faults --only NAME`, and one with underscores is a test.

| | Report | Test |
|---|---|---|
| 1 | Restart at the same address | `restart-worker`, `a_new_incarnation_does_not_renew_the_old_ones_credit` |
| 2 | Cache wiped, last event lost | `lose-last-event`, `an_idle_engine_is_made_to_publish_a_withheld_reset` |
| 3 | Events discarded at scale | `test_every_router_applies_every_event_of_a_churning_fleet`, with 16 workers. `bench/run streams` does it at 12M updates/s, outside CI |
| 4 | Resync that never ends | `lose-some-events-worker`, `one_gap_under_churn_causes_one_repair_however_slow` |
| 5 | Two copies, one removal | `a_block_stored_twice_is_credited_until_its_second_removal`, `eviction_from_one_tier_leaves_the_other_and_unknown_tiers_earn_nothing` |
| 6 | Recovery waits on the dead | `test_a_router_restarted_beside_frozen_workers_is_soon_ready_and_loses_no_hit`, and `restart-router` beside worker faults |
| 7 | Removing a node freezes lookups | `kill-tenth`: survivors must stay credited. Lookups are timed only in `bench/run index` and `streams`, while a tenth of the workers are removed and rebuilt |
| 8 | Affinity to a dead worker | `kill-worker`, `pause-worker` |
| 9 | Accepted, never answered | `mute-worker` |
| 10 | Coordinator blip | There is no coordinator. The nearest are `pause-router` and `kill-all-routers` |
| 11 | Leak behind a healthy gauge | `test_resident_memory_levels_off_while_unique_prompts_turn_the_caches_over` |
| 12 | A cap that grows with the fleet | `test_one_limit_on_the_index_holds_for_a_small_fleet_and_a_large_one`, with 4 and 64 workers, not 1,000. `past_its_memory_limit_the_index_gives_less_credit_and_never_stale_credit` |
| 13 | Disconnects leak load | `disconnect`, `join-worker`, `a_client_that_leaves_cancels_its_request_at_any_stage` |
| 14 | Live counters zeroed | `test_reported_load_lasts_as_long_as_its_request_and_no_longer` |
| 15 | One prefix, two of eight replicas | `test_one_prefix_for_all_traffic_is_served_by_every_worker` |
| 16 | Silence looks idle | `freeze-load-reports` for one worker, `blackout` for all |
| 17 | More routers, worse routing | `test_a_burst_of_one_cold_prefix_at_many_routers_is_computed_about_once`, with four routers |
| 18 | Hashes that never match | `test_the_sdk_chats`, `remembered_prompts_equal_the_whole_path`, `a_wrong_template_raises_the_alarm` |
| 19 | Hidden 2 MB limit | `every_endpoint_takes_bodies_up_to_the_limit_sized_or_chunked` |
| 20 | One bad client opens the breakers | 1% of the harness's requests are invalid, `a_clients_error_is_relayed_and_an_engines_error_fails_the_job` |
| 21 | Refusing forever | `overload` |
| 22 | Retries multiply prefill | `slow-fleet` |
| 23 | Slower than recomputing | `pause-store`, `cut-store-from-peers`, `a_lying_or_silent_store_costs_about_one_recompute` |
| 24 | Garbage over a warm store | `restart-worker`, `foreign-disk`, `old-disk` |
| 25 | Evicted during the read | `swap-blocks`, `damaged-disk`, `corrupt` |
| 26 | The salt stops at the fast tier | The harness's twin prompts and forged `tenant` fields, `test_after_a_spill_the_store_serves_the_owner_and_no_stranger` |

## What was promised and not checked

A second reader, who had written neither the product nor the harness, listed the promises of the brief, the contract
and the docs against the checks.

| Promise | Was | Now |
|---|---|---|
| Chats, tools, and the memo's isolation | Never under faults | Sent, and recomputed from the harness's own copy of the template |
| `stop`: text, finish reason, usage, held tokens, resuming | Never under faults | 15% of requests |
| A digest does not depend on the JSON's spelling | No | A resumed body has its members in another order |
| A returning router catches up before it answers | Excused for 10 s | No 200 before it is ready, and full credit from then |
| No 200 before a token is ready | No | Checked |
| The wait before a stream breaks or is left | Not timed | Timed |
| An unstreamed request's ten seconds | Twenty after a fault | Ten |
| A refusal's code, its jitter, `Retry-After` against `retry-after-ms` | Only that the headers were there | Checked |
| Five seconds when clocks disagree | One clock | A time namespace for each process |
| TLS, the full profile, bridges | No | Modes. One router of two serves HTTPS in every run |

Still not checked here: that *routing* uses no more credit than `/explain` shows, which cannot be seen from outside;
wall clocks that disagree (they rank jobs, and have no namespace); slow or lossy links; long prompts under faults;
single lost messages under TLS, where the tap would need the session's exported keys; and a live engine.

**Chats without a new workload.** Chats as a population of their own would have changed the hit rates, and with them
every limit's meaning. So every prompt now contains the template's frames, and is spelt as ids, text or messages.
The wording has its own random draws. The three forms must then hit each other's blocks, which is report 18.

**Bridged answers.** An engine's salt comes from a secret and a random era, so the harness could not recompute its
answers. A proxy before each engine would have cost too much CPU, and deriving the salt would have copied the product.
The stand-in engine echoes it instead, and the harness checks that no two tenants share one.

| What the new checks found | Cause |
|---|---|
| A restarted router computed 17 to 28% of warm tokens again | It served as soon as one worker had linked, while `/ready` still said 503. The first form of the test for report 6 found it |
| An unstreamed request was refused after 12.9 s | Each token restarted the deadline, though the client saw none. A late *answer* (15.8 s) is within the contract's letter, but one deadline now covers both |
| A stream had neither token nor refusal for 12.4 s | The same, for a token held back by a `stop` string |
| Through a bridge, a 37,000-token prompt waited 14.7 s | A low estimate of the engine's pace counted as the prompt's own compute |
| Bridges refused 5% in the 25th second of a cold start, and 10% of a quiet tenant in a flood | They queued and deferred differently from workers. Now 0% in both |

A long run on five cores failed its overload checks with its clients 2.3 s behind. The flood takes 5.5.
In one run a paused router ended with nothing in its log, at the moment that the shell which had started the run
exited. It did not recur in later pauses, and a node that ends by itself is now reported with its exit code.

## Three false alarms about staleness

One quick run in six reported credit 6.7 to 9.7 s stale. Both cases were the check's. It joined two separate
silences of one worker, and it read a store's unanswered samples as proof that it still lacked a spill which it had
taken 60 ms before being paused. The first correction was too lax: an independent reader injected stale credit that
lasted through a short silence, and it went unreported. Credit that is never withdrawn now dates from the first loss.
Credit that is withdrawn and then wrongly restored after a restart would still get a fresh 5 s.

The third dated new credit from a loss 7.4 s before. A client's answer shows that the worker copied those blocks at
111.91 to 111.96 s, and the harness reset it at 111.99 s, all between samples at 111.85 and 112.13 s. The credit
really went within 2.2 s. Now, across a gap in which the harness emptied the node, only credit that the router already
gave before the gap is dated from the older loss. Taking answers as samples was the other idea, but a frozen router
dates them seconds late. The lease mutant is still caught, 164 times.

## A false alarm about tenants

One quick run in about thirty reported hits beyond what their tenant had sent, around a router's partition. Seventy-five
such partitions, 7 s apart, gave 72 of these alarms. A build that logged each failed attempt showed that all 72
requests had lost a worker while they waited, and had found their own first try's blocks. Every answer was right.

After a partition heals, TCP's retransmissions come back link by link and direction by direction. For up to 3.5 s a
job can reach a worker whose replies do not yet arrive. The check excused a hit only until 1 s after a fault.

Lengthening that to 10 s would have excused most of a run. Instead the harness samples each router's count of lost
attempts four times a second. A hit is excused only if that count rose while the request waited, a fault had ended
within 10 s, and the answer was right, which another tenant's blocks would not allow. If the router restarted
before its count could be read, the old second applies. In a run of 15 partitions the old rule would have excused any
hit by 5,479 of 15,436 requests and raised 37 alarms. The new one could excuse 575, and raised none. The tenant mutant
is caught 139 times.
