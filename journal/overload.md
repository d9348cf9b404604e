# Refusing early and fairly

These are the rules of 674b11b, an alarm in each router. A [fair queue at each worker](scheduler.md) has since replaced them, and
[one deadline](request.md) the rules on waiting.

## The problem

Offered five times its rate, the fleet should still answer 90% of it, spare the tenants who did not cause
the overload, and be back within 2 s. This took eight attempts and then a new design. Each failure was found by the simulator or
by the independent fault harness, and none by reasoning.

What makes it hard is that a refusal has a future. A refused cold prefix comes back with every later
request for it, and a refused turn makes the session's next turn longer.

## The attempts

Simulated: 24 workers that sustain about 780 requests/s. Harness: real processes, one tenant floods to 5×.

| Rule | What happened |
|---|---|
| 1. Max-min on offered tokens; defer a tenant's excess at random (13c44b6) | 146/s at 5×. Repeats of refused cold prefixes made every tenant look like a flood. Deferred long jobs were taken at 6 s and short ones only at 2.5 s, so hits were shed before misses |
| 2. Max-min on admitted tokens, as a bucket; misses lose their place first | 855/s at 5×, but the largest quiet tenant was refused in a flood |
| 3. Hold only tenants near the heaviest | 355/s at 2×: the others' cold prompts filled the slack, and the heaviest lost its hits to them |
| 4. Hold short jobs only for a tenant above a fifth of the fleet | 674/s at 2×. Harness: 88% of a quiet tenant answered, since a flooder that is held back *uses* no more than it does |
| 5. Judge heaviness by what is asked, a refusal counting as a short job at most | 765/s at 2× and 912/s at 5×; quiet tenants 98 to 100%. But only 92% were answered 2 s after the burst |
| 6. End shares when recent demand falls: the fleet's tokens, then the tenant's tokens, then its requests | 85 to 95%, then 93 to 95%, then 99%. One cold prompt is a large spike in tokens |
| 7. What held-back jobs suffer keeps shares in force only above 1.15× the fleet | Before this, shares latched at 90% load: the largest tenant's own deferrals renewed the pressure |
| 8. No shares at all below 1.15×; a refusal counts for up to 8,192 tokens | Under 7, one long wait after a worker's death still put shares in force, and the harness saw 15 refusals with room. Now 0 or 1 in three runs. Shares no longer lapse in a flood: the others' p99 fell from 2.3 s to 0.3 s |

At 503c230 the simulator gave 925/s at 2× and 980/s at 5×. That is more than
the sustained rate because cheap requests are preferred.

## Wrong guesses

- That fairness could be judged from one number a tenant. It needs three: what it asks, what it got within
  its share, and whether it is still asking.
- That a reserve of a quarter was free. Ordinary load is above three quarters, so the reserve must apply
  only to whoever causes an overload.

## A beginning and an end

After rule 8, one quick fault run in ten to thirty still refused 20 to 30 requests while there was room, just after a router died.
Two fixes had been aimed at that death: workers forget a router when its link closes, and short jobs needed 1.75×.

**The diagnosis was wrong.** With the record kept, the refusals began 2.5 s *before* the router died, and all were
the flooder's. Its flood had ended 7 s earlier. Its five-second average was still high, the test for "has backed off"
compared against that same falling average and so lapsed, and its own deferrals renewed the pressure. The router's death
merely came next in the plan. The simulator showed the same as soon as it could replay the harness's traffic as a trace.

Every rule so far had patched one average. Now an overload is a state with an entry and an exit (b4d92f2):

- It begins when a virtual queue of all demand reaches 3 s and a real job must wait long.
- It ends by a cumulative sum test, halfway between the overload's mean demand and the fleet's pace. All use is then forgotten.
- A router's part of the fleet is measured, from what workers say they have taken, and never less than an equal part.
- A refused cold prefix counts once, by its chunk hashes. That replaced the cap of 8,192 tokens.

Simulated. *After* is the most refusals in the 80 s from 7 s after a fivefold flood of the harness's traffic, with a tenth of
the workers killed, over 4 seeds on 20 workers and 24 on 8. The floods are of unique prompts on 24 workers, over 3 seeds, and
the figures are the other tenants'. The base rates of 650 and 400 a second are 80% and 50% of the ceiling.

| Step | After: 20 workers, 8 | 650/s: refused, cold p90 | 400/s, 16 routers: refused | All tenants at 5×, answered/s |
|---|---|---|--:|--:|
| Rule 8, as released | 120, 4 | 96, 6.3 s | 14 | 985 |
| Entry and exit, with a fixed 2 s of evidence | 0, 1 | 254, 5.6 s | 98 | 930 |
| Evidence in proportion to the variance; spare all tenants that fit the fleet together | 0, 1 | 10, 5.5 s | 47 | 743 |
| Enter at 2 s instead | 0, **110** | 1, 4.5 s | 54 | 744 |
| Back to 3 s; spare the others only if they all fit; defer the culprit's earlier jobs | 0, 7 | 0, 3.6 s | 7 | 929 |
| Deferred jobs do not age during the overload | 0, 4 | 0, 0.9 s | 0.3 | 958 |
| **Shipped: the same, with half of the fleet shared out** | 0, 2 | 0, 0.9 s | 2 | 974 |

On real processes, 40 quick fault runs refused 0 or 1 requests with room, where 1 of 30 had refused 31. Goodput at 5× rose
from 1.17 to 1.28 times the sustained rate, to 1.21 to 1.37.

What the steps taught:

- A fixed threshold for leaving was wrong for floods of long prompts. With 16 routers, each sees two or three jobs a second, and
  chance ended the overload again and again.
- Entering earlier cannot protect the others: it only trades their refusals for false alarms. Their refusals came from the
  flood's first three seconds, which were already queued. Deferring those after the fact costs nothing when the alarm is right.
- I expected ageing to be harmless for deferred jobs. It was most of the other tenants' wait. The price of removing it is that
  some of the culprit's jobs are refused late, at the deadline, and 1 to 3% of the fleet's work is lost with them.

## What review and the long check then found

All of my scenarios were floods that went on, with several tenants. Two readers tried other shapes.

| Finding | Cause | Change (a270ef2, da8fa26) |
|---|---|---|
| One burst of two cold prompts a worker, on an idle fleet with one tenant, had every hit refused for 1.4 s | I had dropped the 1.75× rule as a patch for the latch. It also did this job | Short jobs are held back only when short jobs alone ask for 90% of the fleet, and nobody is unless the 5 s mean exceeds it |
| Deferring the culprit's earlier jobs also caught failovers of accepted streams | The worker did not know which they were | The terms say so. Hits are left alone too |
| After a router woke from 13 s, every router refused 5 to 7% of short requests for 7 to 12 s | Its backlog filled the queues to the 2.5 s limit. The limit was meant to make a backlog vanish in two seconds, but at 80% load 2.5 s takes 12 s to drain | Outside an overload, short jobs may wait 6 s like long ones. Three such pauses then refused nothing |
| With those changes, a quiet tenant got 96% answered in a flood, down from 100% | The flooder's hits now stayed ahead for its first seconds, and the others met the 2.5 s limit | That limit is for the heavy tenants only. Back to 100% |

They have a price. In the simulated flood of short prompts on 8 workers, quiet tenants wait 0.37 s at p90 instead of 0.12 s.

## Limits

- An open-loop trace that goes on as if refused turns had been answered leaves a debt. Under rule 8, after a minute at 5×,
  steady traffic at 90% needed over two minutes to rebuild its working set, with refusals throughout. The debt is real work.
- A flood of only 1.25× takes 12 s to build its 3 s, and then comes and goes. The others wait 0.9 s at p90 (2.3 s under
  rule 8), and 3.7 s at p99.
  Keeping part of the debt after a small overload, or a lower bar for staying in it, hardly changed that: most of the wait
  comes before the first alarm.
- When twelve tenants double their traffic together, the simulator answers 0.87 to 1.01 times the sustained rate. At 5× it is 1.3 to 1.5,
  because more of what is offered is cheap.

## A router that stood still

A woken router dated buffered requests from when it read them, so one was refused 10.7 s after the wake. It
also blamed its workers for the silence. `Stalls` ages those requests by the stall, up to 5 s. My first fix
restarted a begun stream's patience, and the fault simulation found 2 schedules in 30,000 where that made a
wait of 10.8 s. The deadline now moves by the stall's length.

## Unstreamed answers

Each token restarted a request's patience, although an unstreamed client sees nothing. The independent check saw a refusal after
12.9 s, and an answer after 15.8 s. Such an answer's waits for workers now share one patience. Decoding is left out, or a long
answer could never finish. My first version held each later token to what was left, which would have refused a slow but healthy
decode. What is left now bounds only the worker's silence.

The same hole came back with `stop`: a streamed token that may begin a stop string is held back, and one client saw nothing for 12.4 s. So the
rule is no longer about streaming. Patience restarts when a token is written to the client, and at no other time.

It came back a third time. I had taken every gap between two tokens of one attempt for decoding. Over a link throttled to 256 kbit/s, tokens
trickled in and four answers were refused after 12 s. The router could not tell the two apart because it did not know the pace, so the worker
now sends it with the first token (f8aecd3). That replaced the allowance, the "is decoding" state and the least patience with one line: the clock
moves on by the time that the tokens take to make. Two patches would have been saved by asking first what the router lacked.

## A router that was cut off

Flapping links and then a flood: that router refused half of the quiet tenants' requests for 10 s, and the others none. I suspected TCP's
backoff, and then the workers that it had marked as silent. The record showed it healthy for 2 s in between. While it could reach 1 to 4
workers of 20, use was charged in parts of that fleet, and every prompt was cold. Quiet tenants so looked heavier than the flooder
for two of the average's lifetimes.

Rescaling use by the fleet's size would have left the cold prompts in. So a router forgets all use when its fleet grows by half. A real flood is
noticed again within a second.
