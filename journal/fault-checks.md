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
failed its overload checks with its clients 8 s behind. The second, of fcd5e6e, had no breach in 478,633. Its narrowest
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
| 3 | Events discarded at scale | `test_every_router_applies_every_event_of_a_churning_fleet`, with 16 workers, and `test_evicted_markers_leave_every_router_while_the_fleet_churns`. `bench/run streams` does it at 12M updates/s, outside CI |
| 4 | Resync that never ends | `lose-some-events-worker`, `one_gap_under_churn_causes_one_repair_however_slow` |
| 5 | Two copies, one removal | `a_block_stored_twice_is_credited_until_its_second_removal`, `eviction_from_one_tier_leaves_the_other_and_unknown_tiers_earn_nothing` |
| 6 | Recovery waits on the dead | `test_a_router_restarted_beside_frozen_workers_is_soon_ready_and_loses_no_hit`, `restart-router-beside-delay-events` and `restart-router-beside-lose-events` |
| 7 | Removing a node freezes lookups | `kill-tenth`, `test_killing_a_tenth_of_the_fleet_stalls_no_lookup_and_costs_no_survivor_its_credit`. Only `bench/run index` and `streams` remove nodes from an index of full size |
| 8 | Affinity to a dead worker | `kill-worker`, `pause-worker` |
| 9 | Accepted, never answered | `mute-worker` |
| 10 | Coordinator blip | There is no coordinator. The nearest are `pause-router` and `kill-all-routers` |
| 11 | Leak behind a healthy gauge | `test_resident_memory_levels_off_while_unique_prompts_turn_the_caches_over` |
| 12 | A cap that grows with the fleet | `test_one_limit_on_the_index_holds_for_a_small_fleet_and_a_large_one`, with 4 workers and a large fleet. `past_its_memory_limit_the_index_gives_less_credit_and_never_stale_credit` |
| 13 | Disconnects leak load | `disconnect`, `join-worker`, `a_client_that_leaves_cancels_its_request_at_any_stage` |
| 14 | Live counters zeroed | `test_reported_load_lasts_as_long_as_its_request_and_no_longer` |
| 15 | One prefix, two of eight replicas | `test_one_prefix_for_all_traffic_is_served_by_every_worker` |
| 16 | Silence looks idle | `freeze-load-reports` for one worker, `blackout` for all |
| 17 | More routers, worse routing | `test_a_burst_of_one_cold_prefix_at_many_routers_is_computed_about_once`, with 1, 4 and 16 routers |
| 18 | Hashes that never match | `test_the_sdk_chats`, `remembered_prompts_equal_the_whole_path`, `a_wrong_template_raises_the_alarm` |
| 19 | Hidden 2 MB limit | `every_endpoint_takes_bodies_up_to_the_limit_sized_or_chunked` |
| 20 | One bad client opens the breakers | 1% of the harness's requests are invalid, `a_clients_error_is_relayed_and_an_engines_error_fails_the_job` |
| 21 | Refusing forever | `overload` |
| 22 | Retries multiply prefill | `slow-fleet` |
| 23 | Slower than recomputing | `pause-store`, `cut-store-from-peers`, `a_lying_or_silent_store_costs_about_one_recompute` |
| 24 | Garbage over a warm store | `restart-worker`, `foreign-disk`, `old-disk` |
| 25 | Evicted during the read | `swap-blocks`, `damaged-disk`, `corrupt` |
| 26 | The salt stops at the fast tier | The harness's twin prompts and forged `tenant` fields, `test_after_a_spill_the_store_serves_the_owner_and_no_stranger` |

The large fleet of reports 3, 7 and 12 is 64 workers in CI. With `LARGE_FLEET=1000` and a release build, the three tests passed on 24bbe79.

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

## A third reading

A model that had written neither the product nor the checks read both against the promises, and repeated the runs after the last fixes.

### The two replacements above

Both were in, and both were laxer than the old checks in a corner. Small made-up records in `tests/test_faults.py` now lie on both
sides of these excuses, and the replacements passed three that they should have failed.

| Check | Wrongly excused | Now |
|---|---|---|
| Tenants | A hit up to 10 s after any fault, though only TCP's backoff lasts so long. A hit whose client got no text, so that nothing showed whose blocks they were | Past 1 s it takes a bad link and verified text |
| Staleness | Restored credit for any marker across a reset, though only the hot marker is ever sent again | Only the hot marker |

In one long run all 884 excused hits also lay within the old rule's second. Two things still pass that the old checks would have reported: a
falsely reported hit with a right answer, within 10 s of a partition and beside a lost attempt; and wrongly restored credit for the hot
marker, for under 5 s after its holder is reset or killed. The use of another tenant's blocks always shows as a wrong answer.

### What it found in the product

Throttled links, skewed wall clocks and long prompts had never met the harness, and nothing required service while all stores were dead.
The new faults are chosen by flag, so the long run's workload is as it was.

| Finding | Shown by |
|---|---|
| A prompt of 120,000 tokens was refused 10 ms after its worker was killed, though there was room | `long-prompts` |
| One of 262,144 tokens was computed almost twice and then refused | `long-prompts` |
| Unstreamed requests were refused after 12.2 s, because tokens that trickled in counted as decoding | `throttle-router` |
| The fix for the first made a cut-off router hold requests for 9.3 s, where it had sent their clients elsewhere after 2 s | The long run through bridges |
| One node whose events were delayed or lost kept a restarted router unready, and after 10 s it answered anyway. The first fix covered only delays | Three long runs, and then the two `restart-router-beside` steps |

[failover.md](failover.md) has the fixes of the first four.

### Checks that were wrong

No limit, timing, workload or seed changed. The product's author reviewed each replacement, and the same record was judged again.

| The check said | In fact | Replacement |
|---|---|---|
| Five unstreamed answers waited up to 10.56 s | A slowed worker decodes slowly too. Their first tokens came within 9.3 s | The real decoding time, which is less than before everywhere else. The first token is inferred, so an answer just after the slow spell can get 1.4 s that it did not need |
| Only 20 to 87% were answered after a router woke | The plan's next fault of the whole fleet began inside the window | Requests that meet that fault are left out and counted. The record of the cut-off router still fails |
| Credit was 19 s stale | The worker was getting the hot marker again when it froze, and showed it on thawing | Excused if the router had withdrawn the old credit and the node's next answer has the blocks |
| Credit was 23 s stale | The same, but the worker was killed 20 ms into it. A quick run showed the same of a store | A kill counts like a reset |
| A bridge's blocks were not credited | It had changed its salts on restarting. The check missed that, because the first era recurs | The bridge's next answer must show another era |
| A router's clock was not skewed | The new audit read an engine's `created` | It reads the `Date` header |

Most false alarms about staleness have had one root: a holder is sampled only now and then, and the hot marker comes and goes between samples.
A log of each holder's own events would end that, but would be the product's word for itself.

### The runs

Stalest credit and longest wait are as the corrected checks judge them. All runs but the first with TLS used the default seed.

| Commit | Run | Requests | Stalest | Longest | Outcome |
|---|---|---|---|---|---|
| 301ef1b | Long | 507,590 | 2.48 s | 9.75 s | Failed: the check of slowed decoding |
| 301ef1b | TLS and skew, mixed, 6 minutes | 169,335 | 2.47 s | 9.39 s | Held |
| 301ef1b | Full profile, mixed, 5 minutes | 30,022 | 2.49 s | 9.35 s | Held |
| 301ef1b | Throttles; long prompts | | | | **Both failed:** the first three findings |
| 1926215 | The same two; both on 20 workers | | | | Held |
| 1926215 | Throttles through bridges, twice | | | | The audit of skew failed, and then its replacement held |
| 1926215 | Long, bridged | 419,101 | 2.47 s | 9.70 s | **Failed:** the cut-off router |
| 24bbe79 | Long | 485,337 | 2.49 s | 9.38 s | Failed: the window after waking |
| 24bbe79 | Long, TLS and skew | 531,438 | 2.48 s | 9.46 s | Failed: the same |
| 24bbe79 | Long, bridged | 365,012 | 2.48 s | 9.39 s | **Failed:** readiness, and three checks |
| a0481f8 | Long | 484,794 | 2.49 s | 9.46 s | **Failed:** readiness |
| a0481f8 | Long, bridged | 362,398 | 2.49 s | 9.36 s | **Failed:** readiness, and the killed worker's credit |
| a0481f8, 90e7356 | A router restarted beside delayed and lost events | | | | **Failed:** both, and then the lost form |
| 90e7356 | Long | 482,912 | 2.50 s | 9.37 s | Held |
| 90e7356 | Bridged; TLS | | | | Stopped unjudged after 3 minutes, for a newer commit |
| dd2ae72 | Long, bridged, TLS, throttles, long prompts, restarts | | | | Held: see docs/benchmarks/faults.md |

Bold marks a fault of the product. The narrowest margins were service after a router woke (95.0% and 95.3% on 24bbe79, against 95%),
refusals with room (0.076% under TLS on dd2ae72, against 0.1%), and the 9.75 s above: a token that a `stop` string holds back can
add 0.65 s to the deadline.
Of those 123 refusals, 108 came from one router in the 7 s in which it also carried the clients of one that was cut off.
Their cause was not looked into.

## A starved stand-in engine

The short run through bridges failed once in a whole test run on two cores: 2 requests of 956 were refused while there was room. I guessed that
a failover starts its ageing afresh at the next bridge, and changed that. With 16 runs side by side, 14 failed with the change and 10 without it,
nearly all on the cold start. `top` then showed the cause: the stock engine's workspace had no settings for test builds, so eight unoptimised engines
took a core and a half and fell below their pace. Built like the product, 16 of 16 held with no refusal, and the longest wait fell from 9.3 s to 6.8.
The test is unchanged, and the guess was dropped.
