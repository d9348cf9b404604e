# Refusing early and fairly

## The problem

Offered five times its rate, the fleet should still answer 90% of it, spare the tenants who did not cause
the overload, and be back within 2 s. This took eight attempts. Each failure was found by the simulator or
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

At 503c230 the simulator gives 925/s at 2× and 980/s at 5×. That is more than
the sustained rate because cheap requests are preferred.

## Wrong guesses

- That fairness could be judged from one number a tenant. It needs three: what it asks, what it got within
  its share, and whether it is still asking.
- That a reserve of a quarter was free. Ordinary load is above three quarters, so the reserve must apply
  only to whoever causes an overload.

## Limits

- An open-loop trace that goes on as if refused turns had been answered leaves a debt. After a minute at 5×,
  steady traffic at 90% needed over two minutes to rebuild its working set, with refusals throughout.
- A flood of only 1.2× hovers at the threshold. The others are hardly refused, but wait about 3 s at p90.
- Each router sees only its own traffic, and assumes that routers share the fleet equally. Workers at first counted
  a dead router for ten more seconds, so the survivor took its clients for an overload: 68 refusals in one quick
  fault run of six. They now forget it when its link closes. That was not enough: three runs of ten still refused
  about 40 hits, as the resent requests pushed a busy router just past 1.15×. Short jobs now need 1.75×, so a smaller
  flood of short prompts is not held to its share. A lopsided load balancer would still have that effect.

## A router that stood still

A woken router dated buffered requests from when it read them, so one was refused 10.7 s after the wake. It
also blamed its workers for the silence. `Stalls` ages those requests by the stall, up to 5 s. My first fix
restarted a begun stream's patience, and the fault simulation found 2 schedules in 30,000 where that made a
wait of 10.8 s. The deadline now moves by the stall's length.

## Still open

With ten quick fault runs side by side, one still refused 20 requests in the two seconds after a router died while a
worker was down. The other nine refused 0 or 1. The likely cause is the tight limit on long jobs above 1.15×.
