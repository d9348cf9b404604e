# Checking the promises from outside

## The problem

Unit tests and the simulator share the product's idea of the world. The promises are about what clients and
`/explain` show while real processes fail. So `bench/faults` shares no code with the nodes: it has its own
model, HTTP client and traffic, writes down everything, and judges the record afterwards. It was first written by
models that wrote none of the product. A record can be judged again with other checks, which settled most of the disputes below.

This page has the harness's design, the faults that it found, and the checks that proved wrong. The current results are on the pages for
[faults](../docs/benchmarks/faults.md#results) and [congestion](../docs/benchmarks/congestion.md).

## Choices

**Network namespaces, not proxies.** Nodes learn each other's addresses, so a proxy can cut a node off only if
every listener has one and it can tell who dialled. Instead each node has a namespace, and a partition is a
routing rule that drops real packets, acknowledgements included. It costs no CPU. The same namespaces give
each store a small file system to fill, and end every process with the run. The kernel here had no `netem`, so random
loss is an `nft` rule.

**A tap for single messages.** TCP never loses or repeats one message, so a proxy on a few nodes does. It
also makes the worker that heartbeats and never answers. It first pinned the wire's version, and broke twice
in half an hour. It now reads the tags from the source, and a run fails if a tap touched nothing.

**Staleness is measured against the holder.** Markers are planted, and both routers and holders are sampled.
A worker is chosen as a victim because it holds a fresh marker, which is then sampled every 40 ms. The reverse
is checked too, or a router that credited nothing would pass.

**Refusals are checked.** A fleet that refuses everything keeps all five promises, and most bugs that the harness found were
of this kind. The allowance was 0.1% of the requests that had room, and is now none. The record keeps each refusal's message.

**Room is arranged, and not inferred.** By definition there is room if some live worker could keep the limit, and a record cannot show that.
So the general check excuses a refusal within 10 s of a shortage or of a fault of its router, and overlooks a 503 that another router made good. Those excuses hid
refusals after every kind of pause. Narrowing them everywhere would mean measuring room by the work still owed, which was [turned down](#other-changed-checks). Instead the `light` faults keep
the load so low that room is certain, mark that time in the record, and excuse nothing in it. They judge statuses, and never a refusal's reason.

**Precedence is judged by what else was accepted.** From outside, nobody can say whether a worker could have finished a stream.
But if its router accepted a request that came 3 s or more into the stall, one could. Before, any shortage excused a stream's error.
Another router's requests count too, if they were accepted 0.5 s before the error and the stream's router had no fault.

**Delay comes from a TUN device.** A proxy would acknowledge packets itself, and so hide what a long round trip does to TCP. Routing rules send every
packet between nodes to a small program, which gives it back late. Each pair keeps a delay for 0.25 s, since a draw for each packet, kept in order,
would come to the largest delay on any busy link.

**Lost blocks are counted in silence.** While anything is written, a full store may evict, so a loss proves nothing. These faults stop the traffic and the markers,
wait until the stores' `/explain` stands still, and then allow no block to go. The price is that a rolling restart of full stores is not checked under load.

**Own compute is measured.** A large prompt used to be excused its whole length at the compute pace. Where the harness sends one
into an overload, it now asks the holders how far it got.

**Congestion has hosts of five workers.** One worker's link at 1.25 times its mean could not carry a single copy in time, so
the limits would fail with no fault. The step `calm` shows that they hold on the capped links before anything is done.

**Chats without a new workload.** Chats as a population of their own would have changed the hit rates, and with them
every limit's meaning. So every prompt contains the template's frames, and is spelt as ids, text, a chat, Messages or Responses.
The wording has its own random draws. All forms must then hit each other's blocks.

**Bridged answers.** An engine's salt comes from a secret and a random era, so the harness could not recompute its
answers. A proxy before each engine would have cost too much CPU, and deriving the salt would have copied the product.
The stand-in engine echoes it instead, and the harness checks that no two tenants share one.

**The short run's size.** Ten workers and three routers took 1.7 cores before the flood began. On two cores
the harness then timed its own delays, and reported waits of 17 s. Eight workers, two routers and slower,
shorter answers take 1.05 cores, and 1.25 in the flood.

**Telling a starved harness from a fault.** Each breach says how late the clients were, if over 0.25 s. Runs that were 2.3, 3 and 8 s
behind failed their overload checks or had waits of 11 s, and one that was 0.8 s behind had refusals after 10.02 and 10.09 s. Where lag
does not settle it, the previous build runs beside the new one.

## What it found

Most findings were refusals while the fleet had room, or waits just over the limit. The name of a step is given where one was written for the finding.

### Wrong answers and crashes

| Finding | Cause |
|---|---|
| About 60 wrong answers with status 200, and then 503s from every router for good (`odd-worker-alone`) | A restarted router kept no ledger by default and took a new odd worker's word. The dispute then stopped all routers |
| One store's disk from another cluster turned every worker away (`foreign-disk`) | Its ledger redefined the model |
| One valid prefetch aborted a router (`bring-contexts-back`) | A request for no tokens counted as finished before it began. The API's test had a fake backend |

### Overload

| Finding | Cause |
|---|---|
| At 5×, goodput fell to 0.48 of the sustained rate, a quiet tenant lost 24 to 55%, and service took 9 s to return | Costly misses were admitted before cheap hits. See [overload.md](overload.md) |
| At 5×, goodput was 0.81 to 0.87, and 52 to 66% were answered from 2 s afterwards (`overload`) | The fair scheduler admitted a queue of 9 s, which drained only at the spare 26% |
| The largest tenant was refused at 90% load, 20 s after a burst | Its own deferrals kept fair shares in force |
| Bridges refused 5% in a cold start, and 10% of a quiet tenant in a flood | They queued and deferred differently from workers |
| At 55% of the ceiling with no fault, bridges refused 21%, with an extra wait of 3 to 7 s at p90 against 0.1 s (`--bridged`) | The stand-in engine's gauges called decoding requests waiting, and routers had no score for engines yet |
| One router shed load for 11 s after all workers woke, and the others for 5.6 and 6.3 s. It refused 742 requests, 112 of them a second tenant's | Not known. One worker had frozen again, and the load was about 77% of the ceiling |
| After one router's pause of 13 s at 80% load, another shed requests for a second or two, in 3 runs of 8 | It took the woken router's burst for an overload. [Workers now report such a burst](door.md#why-recovery-was-slow) |

### Waits over ten seconds

| Finding | Cause |
|---|---|
| A refusal 10.7 s after a router woke, once in 321,000 requests | Buffered requests were dated from when they were read |
| An unstreamed request was refused after 12.9 s, and a stream with `stop` strings was silent for 12.4 s | Each token restarted the deadline, though the client saw none |
| On a throttled router, unstreamed requests were refused after 12.2 s | Tokens that trickled in counted as decoding |
| Unstreamed prompts of 40,000 tokens were refused after 13 s (`heal-router-late`) | A first token that no client saw set the prompt's compute aside |
| Through a bridge, a 37,000-token prompt waited 14.7 s | A low estimate of the engine's pace counted as its own compute |
| A prompt of 36,505 tokens was refused after 10.9 s, once in 354,796 requests | Its engine froze |
| Two streams through a bridge had a gap of 11.0 s, and then finished, in 99,762 requests | Not found. Their bridge had frozen and their router was cut off, and the deadline should have ended them |
| A resumed Responses stream once waited 10.07 s on a cut-off router | Not found. It did not recur |

The machine matters here. Runs of 4998ff3 that shared one machine had 15 waits over the limit. With a machine for each run, no wait of 7a986ac passed 9.46 s.

### Accepted answers that did not go first

| Finding | Cause |
|---|---|
| A woken router ended a stream that workers could have finished | Its own pause had used up the stream's patience |
| Streams ended in an error while their router accepted up to 143 new requests (`heal-router-late`) | After a partition they slept on a suspect worker, or paused past their deadline |
| Streams still ended in an error behind new work: one in each of three runs of 433,243 to 485,094 requests, 20 in 343,918 and 7 in 275,170 | Nothing held new requests back while accepted streams had no worker, and each stream looked for one on its own timer. One router had been cut off twice, with 1.3 s between |
| A stream with `stop` strings got a 200 and, 0.09 to 0.98 s later, an error with no text. That happened 4 times in 1,796,965 requests. In the three cases that were counted, the router had accepted 216 to 1,029 later requests | The first token came just before the deadline and was held back, and only a delivered token restarts the deadline or gives priority. Two of the four routers had just been cut off. [The 200 now waits](failover.md#a-stream-whose-first-token-is-held-back) |

**The check had a blind spot for the last of these.** It flagged only one of the four. `check_precedence` counts a stall from the 200 and allows 3 s, and
`check_ending` excuses any error within 10 s of a shortage or a bad link. The others were found by listing every error that came within 3 s of a stream's last sign of life.
A first attempt that gets a 200 and then an error with no event is now a breach, with or without `stop` strings. A later stall of under 3 s can still be missed.

### Failover, restarts and partitions

| Finding | Cause |
|---|---|
| Prompts of 120,000 and 262,144 tokens were refused after their worker was killed | See [failover.md](failover.md). The first fix made a cut-off router hold requests for 9.3 s and not 2 |
| Two prompts of 36,000 tokens were refused with room, and two gaps took 10.1 and 10.3 s, in 433,243 requests | Four workers died beside a store's partition. The gaps may include computing such a prompt again |
| One prompt of 45,000 tokens in six was refused after its worker's death (`long-prompts`) | The step came straight after `long-pause-router`, so the fleet was probably still draining 13 s of a router's traffic. The record cannot show whether a worker had room. See [failover.md](failover.md#a-cold-prompt-that-is-refused-while-the-fleet-has-room) |
| A restarted router computed 17 to 28% of warm tokens again | It served as soon as one worker had linked, while `/ready` still said 503 |
| A restarted router stayed unready, and after 10 s answered anyway | It waited for one node whose events were delayed. The first fix missed lost events |
| 4 to 7 of 16 credited chunks were computed after a store joined (`resize-stores`) | Workers did not tell stores which chunks were credited |
| Cut-off routers answered 429 and not 503, in 33 of their 52,723 refusals | 32 were shed in the first 0.5 s of a partition, before the router knew of it. One met its deadline 0.5 s into the fourth cut of a flapping link. See [the door](door.md#a-router-that-is-cut-off) |
| A removed tenant's resume got a 400 and not a 401, once in 451,560 requests | Its router had heard of the removal before it read the file |

### Recovery on tight links

The fair scheduler alone did not recover on tight links, just as 674b11b did not. With each later design, recovery took this long, against a limit of 3 s, in runs of 87,000 to 124,000 requests:

| Design | Links | Starved workers | A burst | Others |
|---|---|---|---|---|
| Congestion control | 1.5× | 9 s | 6 s | 11 s after the stores' long dip |
| With admission tuned | 1.25×, with SDK retries | | | 4 to 12 s after seven shortages |
| With store writes bounded | 1.5×, with SDK retries | 9 s | 8 s | |
| 4998ff3's | 1.5× | 4 s, with slow refusals meanwhile | 3 s | 0 to 1 s |

**Waiting at the door made recovery slower at first.** These are single runs with `--congested 1.5` on the same machines. [The door's record](door.md#why-recovery-was-slow) has the causes and what was done about them.

| Recovery from | 4998ff3 | 7a986ac |
|---|--:|--:|
| A dip of 20 s at the routers, the stores and the workers | 1, 3 and 1 s | 0, 5 and 12 s or more |
| Starved workers, and a burst | 6 and 4 s | 4 and 2 s |
| With 48 workers, on another machine: dips | 0 to 2 s | 0 to 18 s |
| The same: starved workers, and a burst | 6 to 9 s, and 8 to 11 s | 7 and 16 s |

Single runs vary by as much: 4a45bba took 12 s after the stores' dip and 5 s after the workers'. 7a986ac missed the limit after 4 of 12 shortages at 1.5×, after 10 of 12 at 1.25×, and in 5 of the 10 recoveries of
`bench/run congestion`. At 1.25×, waits never settled in the 209 s after the first long dip. Refusals were slow too, in all 7 shortages that had any: 2.3 to 9.3 s at p90, against a limit of 1 s. In the workers' dip at 1.5×,
early refusals stopped after about 9 s, and the rest came at the deadline. With 48 workers, a request took 8,700 bytes, up from 6,600.

### The check of 0bad6c5

Its breaches came after the last fix. It also showed three faults of the harness, of which [the false alarms](bugs/harness_false_tenant_alarms.md) have since been cured.

- `long-prompts` stops the run with an exception if its prompt is refused, since it then has no worker to kill. A record that ends so lacks its open requests, and raises false alarms about tenants.
- The check of tenants does not excuse a request that finds its own first try unless its router counted a lost attempt. Once in 440,115 bridged requests it had not.
- The short run's flood is too much for two slow cores. I suspected the newest changes, so a build from before them ran `--quick --only overload` on the same six machines. It failed on all six, and 0bad6c5 on five, with much the same CPU in each role.
  In the flood the one client took 0.7 of a core, the routers and the workers 0.4 each, and the rest of the harness 0.15. [A cheaper client](bugs/short_fault_run_falls_behind.md) has since cured that without changing the load.

The three forms of the check of recovery were compared on the three congested records. They differed in one of 39 figures: with no cut at all, starved routers once took 12 s and not 0, because of the burst that followed.

### Why the long runs are needed

The faults that a step aims at show within minutes of the change that causes them. Those that take two faults at once do not. The two findings of `heal-router-late` first came in one or two of a long run's 250 faults.
The step was written afterwards, showed the late refusal six times in six, and held twice after the fixes, in 32,045 requests.

No long run passed between 674b11b and 4998ff3, and five of eleven modes failed at 7a986ac. Of 12 runs before 674b11b, with 360,000 to 530,000 requests each, four failed on faults of the product, three on wrong checks
and one on a starved harness. None of the 12 gave a wrong answer or a block across tenants. Their narrowest margins were service after a flood or a router's pause
(95.0 to 95.3%, against 95%) and a wait of 9.75 s, since a token that a `stop` string holds back can add 0.65 s to the deadline.

## Showing that each step can fail

A step that has never failed may be testing nothing. So new steps were also run on the release before them, most of whose faults were known.

### Room and storage, on 4998ff3

These had 8 workers unless the row says otherwise.

| Step | 4998ff3 |
|---|---|
| `freeze-only-busy-worker` | All 240 requests after the freeze were refused |
| `delay` | 40 of 379 were refused, and 44 of 393 |
| `freeze-half` | Prompts were refused after 9.3 s beside idle workers in three rounds of nine, so the step has four |
| `burst-after-blackout` | 8 of 16 were refused at once |
| `pause-router-briefly` | 3 of 343 got a 503, 7 of 325, and with 20 workers 18 of 1,590. Two other runs held |
| `wake-briefly` | Streams ended in an error behind 30 new requests |
| `stall-before-deadline` | All four refusals took 10.08 s or more |
| `cut-router-both`, `-in`, `-out` | With 20 workers, 891 of a cut-off router's 2,250 refusals were 429s. With 8, some partitions give none |
| `wait-longer` | 64 of 96 were refused, since it has no such setting |
| `rewrite-tenants-slowly` | Four to eight of 8 streams ended, and their caches were lost |
| `rotate-after-return` | The tenant lost its cache |
| `restart-full-stores` | 51 to 65% of the blocks were lost, and 42% with 4 stores |
| `start-short-of-files` | 49% were lost, which is one store's share |
| `step-from-idle`, `freeze-in-turn`, `pause-worker-briefly`, `pause-store-briefly`, `five-hogs`, `purge-another` | These hold. Refusals after a step were seen with 2,400 workers, five hogs cause delay that is not judged here (through bridges, 1 of 135 was refused), and the purge's known loss needs blocks that 674b11b wrote |

Two of these showed nothing at first. `start-short-of-files` stopped its store with SIGTERM, and lost no block, since a store that stops copies its blocks to the others. It now kills it.
In `burst-after-blackout` I blamed the pause's length, but 12 s did no more than 6. The clients had resumed their streams as the workers woke, which probably taught them their pace again.
With clients that give up during the pause, it fails.

### Shortage, on 674b11b

| Step | 674b11b |
|---|---|
| `starve-busy-worker` | A job of 2 s was refused after 9.3 s, and an answer of 5.5 s took 28.9 s |
| `long-prompts-with-no-store` | Refused on an idle fleet |
| `long-prompts-in-overload` | Refused after 22.6 s, of which 10.6 s were compute |
| `hog-long-answers` | 201 of the other tenants' requests were refused |
| `stores-and-workers-killed`, `-paused` | 9 streams ended in an error, each behind about 100 new requests |
| `--congested 1.5` | `calm` holds. After the first dip of 2 s it never recovers, and carries 1 to 29% of what it could |
| `replace-tenant` | The removed tenant's stream went on, and the newcomer hit all 8,192 tokens |
| `odd-worker`, `odd-worker-alone` | Wrong answers with status 200 |
| `resize-stores` | 4 or 5 of 16 credited chunks were computed, on a join and on a drain |
| `starve-ROLE`, `lossy-ROLE`, `lossy-fleet`, `hog-tiny-prompts`, `hog-long-prompts` | These hold. Tiny prompts cost a quiet tenant 2 s, which only `bench/run fairness` judges |

Twice the failure of stores and workers together showed nothing: with a quarter of the workers, and then with half. Their streams
shared prefixes that survivors held. It takes streams whose contexts are lost with their workers.

**The 123 refusals.** One TLS run of 674b11b refused 123 of 162,806 requests with room, 108 of them at one router in the 7 s in which it also carried
a cut-off router's clients. That record had no messages, and is gone. Fifteen more such steps on 674b11b refused none of 65,209, so the cause is not proved.
The likeliest is that each router raised its overload alarm from its own traffic, a rule that no longer exists. Those steps did end 24 streams in an error behind new requests.

## Checks that were wrong, and excuses that were

The rule is that a wrong check is replaced by one as strict, which someone who did not write it then reads. **That has not always been done.**

| Changes to the checks | Second reader |
|---|---|
| Up to 4998ff3 | Some had one, who tightened or turned down several. Others had none, and no list says which |
| From 4998ff3 to f47d342 | All had one, a model that wrote none of them |
| The worker's torture test in 74419b3, and the test of a notice in ee3b686 | Both had one |
| a9037bc, 1e34334, 4543e21, 3f65de5, and the tests in f2c50bd and 7a80a28 | [All had one](#six-later-changes-read-again), a model that wrote none of them |
| That reader's own three additions | Read by the model that wrote 4543e21. Each only adds a way to fail |
| 608b532, 04f5fd5, cb1ead2, 12faedc, 93927b9, 57e562d, bf3d4c9 and 6071135 | All had one, a model, who found them as strict or stricter. Since 12faedc the bridged check needs `--tokenizer` |
| f62e426, ac01457, 3ee314e and d9d4f40 | All had one, a model, who found each looser in one respect. 57e562d took out ac01457's excuse, and [the others have been undone](bugs/checks_loosened_after_failing.md) |
| 28e2031, d6386c1 and de3ac63 | All had one, a model. The fault checks are as strict as before those changes, or stricter. The first token's benchmark still only asks that a load in a shared step be close |
| 427d9c1, e18d7e9, 5559b8f and 7e7d1f8 | All had one, a model. It found 5559b8f looser, since it excused hits in the bridged overload, and 7e7d1f8 undid that. The others are as strict |
| All changes to existing tests from 7e7d1f8 to 656a442 | All had one, a model. It found b426c52's shorter pause looser, which is undone, and [a blind spot](bugs/further_seeds_find_leaks.md) in 222fb43's oracle, which is closed as it asked |

### Six later changes, read again

| Change | As strict as before? | What was done |
|---|---|---|
| a9037bc: a 200 and then an error with no event is a breach with `stop` strings too | Stricter. It only removes an excuse | Kept |
| 1e34334: a second worker holds a marker while a router restarts | Stricter. No limit changed, and more samples are owed credit | Kept |
| 4543e21: a wait that lasts into the next shortage is cut at its start | **Looser than it needed to be.** A recovery is watched for 12 s and the deadline is 9.3 s, so every refusal at the deadline of a request sent after the 3 s limit ends in the next shortage. It became a finite wait, of which 1% are allowed, where one refusal had been a breach | A request that has already waited 3 s when the next shortage begins is judged by how it ends. A made-up record with one such refusal in 301 passes 4543e21 and now fails |
| 3f65de5: the first token's benchmark runs vLLM with `--max-num-seqs 1` | The comparison is as exact, and [the evidence](kv-plugin.md#a-load-that-differed-from-a-local-hit) shows that the old one failed two local hits too. It is narrower: a load that shares a step is now checked only by the hazards and the sessions, within a tolerance | Kept. Before and after, two answers without log-probabilities were equal if their texts were. That now counts as wrong |
| f2c50bd: `seats_are_kept_free_only_while_a_quiet_tenant_is_about` became `..._while_the_engine_is_shared` | **Looser.** The product's rule changed on purpose, from about a minute to an hour. But the test's jump of an hour also makes the bridge forget the limit that it had learnt, so all seats fill for a while in any case. A bridge that never gave the reserve back passed it | A second test has an engine that tells its seats. The reserve must hold at 59 minutes 50 seconds and be gone 20 s later, and that bridge fails it |
| 7a80a28: `a_heavy_tenant_shows_however_late_and_rare_among_any_number` idles for 58 samples and not 60 | Two samples looser, and as strict as the rule allows. With the test's own two, the tenant must now show in the 60th sample, the last of the documented minute. The 62nd had passed only because a decaying average never ends. A new test fixes both edges of the window | Kept |

Both 4543e21 and 3f65de5 have [since been undone](bugs/checks_loosened_after_failing.md).

### Checks that were weakened

Two changes **weakened a check so that the product passed**, and stood in 4998ff3:

| Commit | What it allowed | The wrong guess | In fact |
|---|---|---|---|
| 7e9a1fb | Requests at a router with a later fault of its own were left out of the service due after another router woke | That 87 to 93% answered, against 95%, blamed the wrong router | A cut-off router had begun to answer 429 in place of 503, so its clients no longer went elsewhere |
| c31f44c, whose subject speaks of something else | `resize-stores` could compute up to 6,486 tokens and not 2,048, by a control with no join | That a worker may compute one end of a stored prompt while it reads the other | It computed backwards from single fetched blocks, which no real model can do |

ac9299f restored both, and a cut-off router's status now has a check of its own. In both cases the check had passed until the product changed, which should have put the suspicion on the product.

The second reader found those two restorations, the wider check of precedence, the counting of a router's short pause, the checks of room and the longer run at least as strict as before.
Two other changes were looser, and f47d342 undid them. The short run had ended with its traffic off and its stores just restarted, so the last checks had no job to find and searched fresh metrics for secrets. And the test of `check_waking` had lost two cases.

The same mistake was made once more. A notice was lost when its HTTP/2 client closed before a write. I took that for a race in the test, and changed the test in ee3b686. The second reader showed that the product was wrong, and fe76ef5 restored the test and fixed the product.

Two steps go the other way. `five-hogs` and `wait-longer` ask for more than the promises do, which would allow a refusal once their load had lasted for 2 s.

### Other changed checks

Small made-up records in `tests/routing/test_faults.py` lie on both sides of most excuses. The last two rows are from after 4998ff3.

| The check said | In fact | Outcome |
|---|---|---|
| Work in flight was credit that its holder lacked | It is not held yet | Not compared with holdings, but it must end with its request |
| A frozen router's `event: error` had no cause | It had none | The excuse was **turned down**, and the router fixed |
| Refusals after a router woke had room | Its backlog is a real overload | Excused for 3 s and not 11, and service must then be back |
| Clients that left did not free their workers | The fault began before the last one had ended | It waits, and checks that they really left |
| Refusals 10 to 20 s after a flood had room | They had | Measuring room by the work still owed was **turned down**: a fleet that admitted too much would excuse itself |
| The same, after the product's fix | The flood aged every tenant's repositories six times as fast, so the load was 92 to 105% of the ceiling and not 74% | The flood has its own repositories. Earlier fairness figures are not comparable |
| A slow fleet took 0.11 jobs a request | It divided by requests that were refused at once, and could never fail | Divided by those taken, it is 1.0 |
| Five unstreamed answers waited up to 10.56 s | A slowed worker decodes slowly too | The real decoding time. An answer just after the slow spell can get 1.4 s that it did not need |
| Only 20 to 87% were answered after a router woke | The next fault of the whole fleet began inside the window | Requests that meet it are left out and counted |
| A bridge's blocks were not credited | It had changed its salts on restarting | Its next answer must show another era |
| A router's clock was not skewed | The audit read an engine's `created` | It reads the `Date` header |
| An engine's 400 was garbled | Engines' own errors are now relayed, and have no code | The first change excused routers too, and a reader caught it. Only bridged runs may lack one |
| A store might take over 8 s to stop | It may now hand its blocks over first | Raising the limit to 28 s was **turned down**. It takes about 1 s |
| A limit was exceeded after two routers died in turn | Each one's own usage may be forgotten | One router dies |
| A worker had ended by itself, with SIGHUP | The shell that began the run had exited while a node was frozen, and the kernel then hangs up on the whole group. It explains one router's earlier death too | Each node has a session of its own |
| A restarted router beside a hindered worker owed no sample any credit, in 1 run of 36 | Every marker lay on the hindered worker or had been evicted, so there was nothing to judge | The step keeps one on a healthy worker (1e34334) |
| The fleet had not recovered by the last second of a shortage's watch | Those requests were still waiting when the next shortage began | Only the part of a wait before the next shortage counts, also if it ends in a refusal (4543e21). This excuses more than before |

The store's test of damaged heads was also changed after it failed. With a catalog of 200 blocks a run's own ancestors can fill it,
and with 10,000 the old demand held for 30,000 cases. The test uses both sizes.

### False alarms about staleness

All have one root: a holder is sampled only now and then, and the hot marker comes and goes between samples. A log of each holder's own
events would end that, but would be the product's word for itself. Taking answers as samples was another idea, but a frozen router dates them seconds late.

| Reported | In fact | Rule |
|---|---|---|
| 9.3 s | A full store took a spill and dropped it between two samples | A store is not compared within 1 s of a spill of those blocks |
| 6.7 to 9.7 s | Two silences of one worker were joined, and a store took a spill 60 ms before its pause | Credit that is never withdrawn dates from the first loss. The first correction missed stale credit that a reader injected |
| 7.4 s | The worker copied the blocks and was reset, all within 0.28 s between samples | Across a reset, only credit that was already given dates from the older loss. At first this covered every marker, and now only the hot one |
| 19 s | The worker was getting the hot marker again when it froze | Excused if the old credit was withdrawn and the node's next answer has the blocks |
| 23 s | The same, but it was killed 20 ms into it | A kill counts like a reset |

Credit that is withdrawn and then wrongly restored after a restart or reset still gets a fresh 5 s.

### A false alarm about tenants

One quick run in about thirty reported hits beyond what their tenant had sent, and 75 partitions of a router gave 72 such alarms.
All 72 requests had lost a worker while they waited, and had found their own first try's blocks. After a partition heals, TCP comes back
link by link, so for up to 3.5 s a job can reach a worker whose replies do not yet arrive. The check excused only 1 s.

Lengthening that to 10 s would have excused most of a run. Instead the harness samples each router's count of lost attempts four times a second.
A hit is excused only if that count rose while the request waited and the answer was right, which another tenant's blocks would not allow.
Past 1 s it also takes a bad link and verified text; the first form lacked that. In 15 partitions the old rule would have excused 5,479 of 15,436
requests and raised 37 alarms. The new one could excuse 575, and raised none. Capped links count as a fault for the whole run.

### A starved stand-in engine

The short run through bridges once refused 2 of 956 requests on two cores. I guessed that a failover starts its ageing afresh at the next bridge,
and changed that. With 16 runs side by side, 14 failed with the change and 10 without it. `top` then showed the cause: eight unoptimised engines
took a core and a half and fell below their pace. Built like the product, 16 of 16 held, and the longest wait fell from 9.3 s to 6.8.

### Runs that shared a machine

Three long runs had 204 waits of 10 to 24 s, and the bridged one 154 refusals, all in the same minute. They were large prompts at first, so I guessed
at a wait for tokens outside the deadline. But the runs shared only the machine, whose kernel had logged "TCP: out of memory": the unread streams of
`bench/run fairness` were running against 674b11b, which buffers them without limit. Run that trial alone.

The long runs after 674b11b had a load average of 30 to 120 on 32 cores, and in the last four the clients fell up to 2 s behind. `bench/run fairness` in those minutes, with its own
clients 65 to 754 ms late at p99, missed six of its thirteen trials and refused up to 75 of the quiet tenant's 805 requests. On a quiet machine all thirteen were met.

### Idle workers that looked slow

The quick fault test failed three times running, because the step in which clients leave did not take hold: an idle fleet refused most or all of its 16 prompts of 44,000 tokens. The first two runs were pinned to two cores, so I
blamed the CPU. (The first, on a busy machine, also missed limits on waits and service, with the clients 1.3 s late.) The third had 32 idle cores. The step follows a pause of all workers for 12 s, which they counted as 12 s lost
for want of CPU, so for several seconds they reported a fraction of their pace. 4998ff3 counted one pause as 0.5 s at most, and the unchanged test passed. That was not the whole cure: a second after such a pause, 1 s of compute was still predicted to take 5 to 7 s, which `burst-after-blackout` shows.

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

The large fleet of reports 3, 7 and 12 is 64 workers in CI. With `LARGE_FLEET=1000` and a release build, the three tests passed shortly before 674b11b.

## Earlier long runs

At 3a6002e, `--bridged --only fleet,light` had 8 breaches: four streams began after 10.5 s in starved engines, only 82% were answered after the overload, and 65 requests were shed when round trips grew from 160 to 400 ms.
After their fixes, at e31c1be, it failed on three [hits of a request's own first try](bugs/own_first_try_counts_as_hit.md). It first passed at 656a442.

The congested runs had 1 breach at 1.5 times and 7 at 1.25 times at 3a6002e, and 4 and 6 at 656a442. At 1.5 times, recovery from the long dip at the workers went from 1 s to 10 s, and from a burst from 4 s to 3 s.
These are single runs, so it is not known whether the fixes made that worse.

`--only fleet` had no breach at 3a6002e, and two at 656a442. One is [a missed hit](bugs/hit_lost_as_store_exits.md). The other was a prompt of 36,193 tokens that was refused after 9.3 s beside a flood of long answers, while there was room.
That did not show in two more rounds of `hog-long-answers`, and was [traced much later](bugs/long_prompt_exceeds_reserve.md).

An outside script that compares a bridged engine's first token with a direct one's allows 1.25 times. For 900 tokens it measured 0.25 s against 0.2 s at 7e7d1f8, and 0.26 s at 656a442, which fails it. Both ran on a busy machine, and no request failed.

## The run and its checks in 0.2.0

The long run has 3 routers, 20 light workers of 20,000 blocks, and 4 stores. It makes each fault alone, and
then at random on a worker, a store and a router at once. Four tenants send the same system prompt and repositories, as
token ids, text, chats, Messages and Responses. Answers are decoded at 12 tokens/s, so faults hit streams. Clients resume
at other routers, and a few use `stop` strings, compress their bodies, hang up or send invalid requests.

| Faults on | Are |
|---|---|
| Every role | Kill, restart, pause, SIGTERM, joining, CPU starvation, 5 to 20% packet loss, and partitions: both ways, one way and flapping |
| Workers and stores | Partitions from one router or from peers; lost, repeated and delayed events |
| Workers | Heartbeats with no answers, frozen load reports, damaged or dropped caches, a wrong profile, failing while they relay blocks |
| Stores | An empty, old, damaged, full or foreign disk; blocks swapped between tenants; growing and shrinking the tier |
| Engines | Kill, restart, pause and lost events |
| Tenants | Closed loops of tiny prompts, long prompts, or long answers that fill memory; a rotation, a hand-over, a deleted entry, a removal, a purge, and a limit, each while nodes are away |
| The fleet | Five times the sustained rate, a cold start, 2% packet loss, all workers frozen or slowed, all routers or stores killed, the stores and half the workers at once, large prompts in an overload or with no store |
| A lightly loaded fleet | A step from idle; a short pause of any node; round trips of 160 ms, of 400 ms and of 0 to 400 ms at random; frozen workers: the only busy one, two in turn, or half with no store; a burst after all were frozen; workers that wake only briefly; a router's stall before a deadline; five busy tenants; a burst within a tenant's `max_wait_s` |
| What is stored | A rolling restart of full stores, a store that starts short of open files, another tenant's purge, a slowly rewritten tenants file, and a new key for a tenant that was put back. These are in the group `light` too |
| Only with `--only` | `throttle-ROLE` (256 kbit/s), `long-prompts` (up to 262,144 tokens, whose worker fails), `odd-worker-alone`, `long-pause-router`, `restart-router-beside-lose-events` and `restart-router-beside-delay-events` |

| Promise | A breach is |
|---|---|
| One right response | Text, event ids, digest, finish reason or usage that differ from a recompute; a hang; a 200 with no token ready; a break with no fault to explain it |
| Accepted answers go first | A stream that ends in an error after its router accepted a request that came 3 s or more into the stall, or after any router did if its own had no fault |
| One definition of a model | A job for a worker of another profile, or no report of that worker |
| Verified blocks | An answer made of cached blocks that is wrong from its first token |
| Tenants | A hit or credit beyond what that tenant and salt have sent since the name was last removed or purged; owners that mostly miss; two tenants with one salt at an engine; a removed tenant's stream that goes on |
| Five seconds | Credit 5 s after its loss; none for what a healthy node has held for 1 s, even from a router that has just become ready |
| Ten seconds | A wait over 10 s, or over the tenant's `max_wait_s`. A router's pause is set aside if it lasts over 2 s or reaches the last 2 s, and so is, for over 45,000 tokens, the compute that the prompt got. An unstreamed request's waits count as one. A refusal whose code or hints are wrong, or have no jitter |
| No refusal while there is room | Any, unless the request's own router has a fault, or capacity was lacking in the last 10 s. On a lightly loaded fleet, any refusal or error with no exception. A quiet tenant's refusal in the first 2 s of an overload |
| The right refusal | A 429 from a router that is cut off, or a 503 from one with no fault while there is room |
| Stored blocks | One block fewer in the stores after a restart, a passing error or another tenant's purge; a stream or a cache lost to a slow rewrite of the tenants file |
| Overload | At 5×: under 90% of the sustained rate answered, under 90% for a quiet tenant, or under 95% from 2 s afterwards. Under 95% from 2 s after a router wakes, or while no store runs |
| Recovery, with `--congested` | A second, 3 s or more after a shortage, with a refusal or an extra wait over 0.5 s at p90 or 3 s at p99. During one: under 80% of what could be carried, or refusals that take over 1 s at p90 |
| Changes | A hit lost when a store joins or leaves, or when a key changes; a limit missed by over 10%; an answer from a router that is not ready |
| Privacy | A prompt, salt, key or secret in a log, metric or command line |

Through bridges it checks [the promises for engines](../docs/engines.md#which-promises-hold): a stream may end in an error if its own
engine or bridge failed, and an unstreamed request gets 0.2 s more for each token.

The harness leaves these out:

| Promise | Left out |
|---|---|
| One right response | HTTP/2, a resume with another request's digest, the priority of a stream that was left unread, a request that crashes engines, and a drain of minutes |
| Verified blocks | Engines' blocks, since its bridges have no plug-in and no stores. [`bench/kv`](../docs/benchmarks/engine-blocks.md#hazards) covers them. A damaged block shows only if it changes an answer |
| Tenants | The memo, which shows only in timing; an engine that ignores salts; shares of the caches; weights and batch priority; the request log; and every limit but `requests_per_minute` |
| Five seconds | It sees the credit that `/explain` shows, and not that routing uses no more. It samples markers, and not every block. Wall clocks differ but never jump |
| Ten seconds | It judges refusals for under half of the requests, since the rest are near a shortage or a fault of their router. It judges recovery within 3 s only with `--congested` |
| Stored blocks | Power failures and folders of earlier releases. It counts blocks only while nothing is sent |
| Engines | Live engines, engines without events, reserved seats, Messages and Responses through bridges, and the precedence of their streams. Several models, aliases, adapters, versions and windows have a fault test of their own, `tests/routing/test_mixed_fleet.py` |

`bench/faults/mutants` shows that the checks can fail. It breaks one mechanism at a time in a scratch copy of the sources: failover,
verification, leases, the tenant in keys, and the deadline. They give 38, 97, 256, 158 and 34 breaches of the promise that each keeps. With `--check` it only sees that the changes still apply.

## What the check does

    bench/run faults                               # 35 minutes, on 8 free cores
    bench/run faults --quick                       # 5 minutes, on 2 cores; CI runs this
    bench/run faults --only kill-worker,overload   # a wrong name lists them all
    bench/run faults --only light                  # a group: worker, store, router, fleet or light
    bench/run faults --cells                       # three cells with copies, on 3 cores
    bench/run faults --congested 1.5 --load 0.76   # 6 minutes

This starts real nodes, offers them 80% of their sustained rate, and makes them fail. It records all that
clients send and get, samples `/explain` on routers and holders, and checks the record against each
[promise](../docs/promises.md) with a model of its own. It needs Python, `ip`, `tc`, `nft`, `openssl`, `unshare`, `nsenter`, `prlimit`,
`/dev/net/tun`, and user and time namespaces. After a breach it exits with 1 and keeps the record, which `bench/run faults check DIR` judges again.
If `client_lag_s` is over a second, the machine was short of CPU, and waits are not to be trusted.

| Flag | Effect |
|---|---|
| `--tls` | Links are encrypted, so single messages cannot be lost, repeated or delayed |
| `--skew` | Each wall clock is ahead by up to an hour. It needs a C compiler |
| `--bridged` | Each worker is a bridge and a stand-in engine, and there are no stores |
| `--profile full` | Full workers. Give each a core, and set `--workers` |
| `--large` | Four routers behave as in a large fleet, so workers report through [relays](details-of-the-design.md#links-in-a-large-fleet). It adds the group `relay`. With `--routers 8` or more, they also divide the index |
| `--mixed` | The long run begins at its mixed faults |
| `--congested X` | Workers share 4 hosts, and every host's link carries X times its steady traffic |
| `--sdk-retries` | Clients send a refused request again, as the OpenAI SDK does |

The sustained rate is taken to be 93% of the ceiling, or 77% for full workers and 70% through bridges.

### The run

The long run has 3 routers, 20 light workers of 20,000 blocks, and 4 stores. It makes each fault alone, and
then at random on a worker, a store and a router at once. Four tenants send the same system prompt and repositories, as
token ids, text, chats, Messages and Responses. Answers are decoded at 12 tokens/s, so faults hit streams. Clients resume
at other routers, and a few use `stop` strings, compress their bodies, hang up or send invalid requests.

| Faults on | Are |
|---|---|
| Every role | Kill, restart, pause, SIGTERM, joining, CPU starvation, 5 to 20% packet loss, and partitions: both ways, one way and flapping |
| Workers and stores | Partitions from one router or from peers; lost, repeated and delayed events |
| Workers | Heartbeats with no answers, frozen load reports, damaged or dropped caches, a wrong profile, failing while they relay blocks |
| Stores | An empty, old, damaged, full or foreign disk; blocks swapped between tenants; growing and shrinking the tier |
| Relays, with `--large` | Kill, a long and a short pause, and partitions from one other router or from all workers, while caches change |
| Engines | Kill, restart, pause and lost events |
| Tenants | Closed loops of tiny prompts, long prompts, or long answers that fill memory; a rotation, a hand-over, a deleted entry, a removal, a purge, and a limit, each while nodes are away |
| The fleet | Five times the sustained rate, a cold start, 2% packet loss, all workers frozen or slowed, all routers or stores killed, the stores and half the workers at once, large prompts in an overload or with no store |
| A lightly loaded fleet | A step from idle; a short pause of any node; round trips of 160 ms, of 400 ms and of 0 to 400 ms at random; frozen workers: the only busy one, two in turn, or half with no store; a burst after all were frozen; workers that wake only briefly; a router's stall before a deadline; five busy tenants; a burst within a tenant's `max_wait_s` |
| What is stored | A rolling restart of full stores, a store that starts short of open files, another tenant's purge, a slowly rewritten tenants file, and a new key for a tenant that was put back. These are in the group `light` too |
| Only with `--only` | `throttle-ROLE` (256 kbit/s), `long-prompts` (up to 262,144 tokens, whose worker fails), `odd-worker-alone`, `long-pause-router`, `restart-router-beside-lose-events` and `restart-router-beside-delay-events` |

### The checks

| Promise | A breach is |
|---|---|
| One right response | Text, event ids, digest, finish reason or usage that differ from a recompute; a hang; a 200 with no token ready; a break with no fault to explain it |
| Accepted answers go first | A stream that ends in an error after its router accepted a request that came 3 s or more into the stall, or after any router did if its own had no fault |
| One definition of a model | A job for a worker of another profile, or no report of that worker |
| Verified blocks | An answer made of cached blocks that is wrong from its first token |
| Tenants | A hit or credit beyond what that tenant and salt have sent since the name was last removed or purged; owners that mostly miss; two tenants with one salt at an engine; a removed tenant's stream that goes on |
| Five seconds | Credit 5 s after its loss; none for what a healthy node has held for 1 s, even from a router that has just become ready |
| Ten seconds | A wait over 10 s, or over the tenant's `max_wait_s`. A router's pause is set aside if it lasts over 2 s or reaches the last 2 s, and so is, for over 45,000 tokens, the compute that the prompt got. An unstreamed request's waits count as one. A refusal whose code or hints are wrong, or have no jitter |
| No refusal while there is room | Any, unless the request's own router has a fault, or capacity was lacking in the last 10 s. On a lightly loaded fleet, any refusal or error with no exception. A quiet tenant's refusal in the first 2 s of an overload |
| The right refusal | A 429 from a router that is cut off, or a 503 from one with no fault while there is room |
| Stored blocks | One block fewer in the stores after a restart, a passing error or another tenant's purge; a stream or a cache lost to a slow rewrite of the tenants file |
| Overload | At 5×: under 90% of the sustained rate answered, under 90% for a quiet tenant, or under 95% from 2 s afterwards. Under 95% from 2 s after a router wakes, or while no store runs |
| Recovery, with `--congested` | A second, 3 s or more after a shortage, with a refusal or an extra wait over 0.5 s at p90 or 3 s at p99. During one: under 80% of what could be carried, or refusals that take over 1 s at p90 |
| Changes | A hit lost when a store joins or leaves, or when a key changes; a limit missed by over 10%; an answer from a router that is not ready |
| Privacy | A prompt, salt, key or secret in a log, metric or command line |

Through bridges it checks [the promises for engines](../docs/engines.md#which-promises-hold): a stream may end in an error if its own
engine or bridge failed, and an unstreamed request gets 0.2 s more for each token.

`bench/faults/mutants` shows that the checks can fail. It breaks one mechanism at a time in a scratch copy of the sources: failover,
verification, leases, the tenant in keys, and the deadline. They give 38, 97, 256, 158 and 34 breaches of the promise that each keeps. With `--check` it only sees that the changes still apply.

## A chunk that left and came back

One `--quick --large` run reported that a router had not credited a chunk which a store had held for a second. A new store had been given that chunk, and then drained. The old store logged the end of its move 64 ms before the router's sample, and the new one finished handing back 172 ms after it. The old store's own samples were 341 ms apart, and both showed the chunk.
So it had most likely been away, and the router was right. The check now asks no credit of a store for blocks that a draining store held within a second. That excuses 49 of the record's 12,182 samples.

## Parts of the long runs, before 0.3.0

These are single runs of a quick build of 5850f79a. Two at a time shared eight cores of a busy machine. No answer was wrong or late, no credit was stale, and no block was lost. [The cells' runs](bugs/cell_fault_runs.md#looking-for-the-missing-copy) have their own page.

| Flags | Steps | Requests | `client_lag_s` | Breaches |
|---|---|--:|--:|---|
| None | The floods, and the steps that count stored blocks | 67,253 | 0.06 | Four [long prompts did not fit the reserve](bugs/long_prompt_exceeds_reserve.md) |
| `--tls --skew --large` | `relay,fleet,light` | 295,834 | 0.17 | 1.16 jobs a request in `slow-fleet`. One [refusal beside five floods](bugs/cold_prompt_beside_several_floods.md) |
| The same | `blackout,slow-fleet`, twice | 37,440 | 0.39 | None, but judged with the subtraction below |
| The same | `overload,blackout,slow-fleet` | 54,948 | 3.31 | 1.14 jobs a request. The overload failed too, with the clients 3 s behind |
| `--bridged` | `fleet,light`, and 13 faults of single nodes | 181,031 | 0.37 | Four refusals with room, and [93.9% answered after the overload](bugs/refusals_through_bridges.md), against 95% |
| `--quick --large --routers 9 --load 0.5` | All | 16,094 | 0.08 | None |
| `--large` | `slow-fleet`, and the eight that only `--only` makes | 92,115 | 0.18 | None |

**Through bridges,** one refusal came beside five floods, and one was a prompt of 36,661 tokens while a bridge was starved. The other two were prompts of 45,000 tokens in the first of the four rounds of `freeze-half`.
They came from two routers, and the five prompts of that round were on only four workers. Those two may have shared a worker, before or after the freeze, and there is no time for that. The record does not show it.

**Jobs in a slow fleet.** The check divides the jobs of 12 s by the requests that came in that time. But the step follows `blackout`, and about 2,000 older requests were still unanswered as it began, so their jobs count too.
In the two failures, routers counted 29 and 193 lost attempts, for about 2,250 requests. So retries explain little of the excess. With no fault before it, the step takes 0.93.

We tried subtracting the jobs that must have been older requests': those that were answered in the 12 s, less all jobs that workers held at the start. That took off 131 jobs in one run, and none in the next, which still failed.
The rest may be jobs of older requests that were later refused, but workers do not say whose jobs they took. So the subtraction was dropped, and the check is unchanged.
Letting the fleet drain first would measure the right thing. It would also end the only test of workers that wake into slowness.

## The checks of 0.3.0's binary

Each mode ran once, against the static, profile-guided binary of 2a5729a4, with the harness of c9637b69. Four runs at a time shared 24 cores. [The manual](../docs/benchmarks/faults.md#results) has the figures.

### Cells: credit that was missing at one look

The only breaches were of two routers, at one moment. They did not credit `store-3` with a prompt that it held at all of its own looks. Another cell had just been killed and was starting again, and theirs had no fault.

| Seconds | Both routers credit | `store-3` | `store-0` | The prompt's worker |
|---|---|---|---|---|
| 52.83 to 53.11 | The worker and `store-3` | Holds it | Lacks it, since 51.15 | Holds it |
| 53.26 to 53.35 | `store-3` | Holds it | | Lacks it |
| 53.56 to 53.60 | `store-0` | Holds it, 1 ms after the routers answered | Holds it | |
| 53.87 | Both stores | | | |

**So the look that 49f44ac1 added did not find the chunks away, and the cause is not proved.** This is what fits:

- A worker offers evicted blocks to the stores, which write what they lack and copy it to each other. That is how `store-0` would have regained the prompt just then.
- The stores were full, and `store-0` had evicted this prompt 2 s before. `store-3` may have evicted it after 53.35, reported that, and been sent it again.
- A busy node reports every 0.1 s. So the store could hold the blocks for that long before the routers knew, as the promise allows.

That needs the blocks to have returned in the last 0.1 s before the look. The record has no store's events, and no other followed prompt was credited to `store-3` then. So it cannot rule out that all of that store's credit lapsed, for under 0.6 s.
The routers' and the store's logs show no lost link. Either way credit was missing and not stale, which costs at most a recompute. The other 9,360 samples that were due credit had it.
Earlier sightings had the same shape, with both of a cell's routers at one look. To settle it, a store's `/explain` would have to say when it got each chunk.

### Congestion

All three breaches are the known `shedding_outlasts_shortage`, or a slow refusal in that shortage. After the workers' dip of 20 s, the extra wait was still 1.7 s at p90 when the watch ended after 12 s, against 0.5 s.
Refusals in that dip took 1.27 s at p90, against 1 s. After the burst, refusals ended in 2 s and long waits in 4 s. The other ten shortages kept the limit of 3 s, and the clients were at most 0.02 s late.

### A divided index: credit that was missing after a cut

With `--quick --large --routers 9 --load 0.5`, one router left a sound worker out of two looks in a row, and had it 0.04 s before and after. No other router did. That was 0.16 s after a cut of another router had healed, and that one did not credit the worker again for 0.8 s.

The cause is not proved. The first router may have asked the healed one about the prompt, since `/explain` takes even an answer that is marked as partial. But peers that announce the most credit are asked first, so that needs an old announcement, held up by the cut.
The record does not say who was asked. The promise of credit holds only without faults, but the check excuses only those of the router or the holder, so it counts two breaches.

The run of `slow-fleet` and the eight steps that only `--only` makes had no breach. A request took 0.93 jobs in the slow fleet.

### Through bridges

The long run had 19 breaches in 628,115 requests, with the clients at most 0.07 s late. No text was wrong. The stalest credit was 4.17 s old. In all, 417 streams ended in an error, and the check excuses all but twelve.

| Breaches | Seen | Inferred |
|--:|---|---|
| 12 | **A stream ended in the error `engine_lost`,** after 1 to 11 events. Each one's own bridge had just been restarted (7), killed (3) or frozen (2), on five occasions. Each request was then answered whole on a retry | Nothing. The record does not say why they did not move. The manual allows an error to a stream that loses two bridges, or that another engine does not repeat |
| 1 | An unstreamed prompt of 36,108 tokens took 10.52 s. It was sent 1.5 s after every node had been killed, as they started again | It waited for them, and then in a cold engine |
| 3 | A prompt of about 36,000 tokens was refused with room after 9.3 s, twice as a bridge was cut off and once as one was starved | It had been at that bridge, and too little time was left for another |
| 2 | A quiet tenant was refused twice beside five floods | `cold_prompt_beside_several_floods` |
| 1 | A router that was cut off answered 429 and not 503, once | The request met its deadline as the cut began |

### The plain long run

It had 8 breaches in 722,433 requests, with the clients at most 0.05 s late. No text was wrong, and no wait passed the limit.

| Breaches | Seen | Inferred |
|--:|---|---|
| 1 | **A stream ended in an error, though its router had accepted 32 later requests.** That router was cut off four times in 9.5 s, and the error came in the last cut | It found no worker in the gaps, as in [earlier runs](#accepted-answers-that-did-not-go-first) |
| 4 | 48 requests were refused with room, 3 to 10 s after a router woke from a pause of 8 or 13 s. After another pause, 93.4% were answered, against 95% | Shedding outlasted the woken router's burst |
| 3 | A quiet tenant was refused five times beside five floods | `cold_prompt_beside_several_floods` |

### With TLS, skewed clocks and a large fleet's routers

This used a dynamic, quick build of the same commit, since skewing clocks needs one. It had 715,369 requests under 422 faults, with the clients at most 0.11 s late, and all five promises held.
Its two breaches are one event: two of five long prompts were refused after 9.3 s, when the stores had been killed and half the workers frozen. The same happened [through bridges](#parts-of-the-long-runs-before-030) before. We did not trace it.
