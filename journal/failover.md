# Losing a worker before the first token

## The problem

Promise 1 says that a worker's death causes no refusal while the fleet has room, and promise 5 that nothing waits over 10 s, its own
compute aside. Every fault run had kept both, with prompts of up to 36,000 tokens. The independent check then killed and froze the
workers of cold prompts of 45,000, 120,000 and 262,144 tokens, a third of the way through, at 80% load. Two of six were refused.

| Prompt | What happened | Cause |
|---|---|---|
| 120,000 tokens | Refused 10 ms after the kill | Only answers that had begun waited for room. The dead worker's other jobs were being placed at the same moment |
| 262,144 tokens | Refused at 26.8 s, nearly done | 5.8 s of compute was lost and 2 s went to noticing. The deadline allows for one compute |

The first is mended by letting any request that has lost a worker try until its deadline.

## Lost compute

| Option | For | Against |
|---|---|---|
| Count lost compute as the request's own | Works with no store | The check's limit would have to be loosened. The wait can triple, and the fleet does the work twice |
| State it as a limit | No code | Any prompt that loses 7 s is computed almost twice and then refused |
| **Save blocks while computing** | At most about a second is lost, and the store is five times as fast as the lane. No limit moves | Needs a store |

The same bytes go to the store as before, only sooner, so it costs nothing on the link. Even the largest prompt, lost at its very end,
needs 2 s to be noticed, 3.5 s of reading and 1.1 s of compute again.

## What the simulator found in it

18 of 20,000 fault schedules then raised the tenant alarm, with one attempt each. A worker's cache was dropped under a running job, which read
back what it had just saved, and reported it as cached. No block crossed tenants, but a stranger's prompt would have seemed to hit. The check
was right, and the worker now counts a job's own blocks as computed wherever it gets them.

## Engines

A bridge counted the ten seconds from when an order reached it, and a flapping link can hold an order for seconds. Waits were 10.4 to 18 s. I moved
the limits to the router and thought that was all, but the same run then had a refusal after 20.3 s. The router allows for a slow engine's
compute. One engine had been measured at about a fifth of its speed just after a cold start (inferred from the 11 s that were allowed; why is not
known), and the request kept that excuse on every engine that it tried. Now the excuse is what the quickest candidate would need, at each placement.

A 14-minute run of mixed faults found one more, in one request: a link broke between the frame with `[DONE]` and the frame that
said the response was complete, so an error followed a whole answer. The two are now one frame.

## What a review of these fixes found

Each fix passed the run that had shown its fault. A reader who had not written them then found seven more, and three were the fixes' own.

| Finding | Cause | Change |
|---|---|---|
| A 262,144-token prompt whose only worker died got its 503 after 26.8 s | Waiting for room kept the whole allowance for compute | With no worker, only the time on lost attempts is set aside: 10.3 s, of which it computed for 1 |
| One failover was sent to full workers 493 times in 9 s | I had lifted the cap on hand-backs, and fullness does not show in a load report | A pause after every five, which doubles to 0.8 s |
| A worker stopped for 100 ms in every 400 had a long unstreamed answer refused at 46 s, while tokens kept coming | Decoding was credited at its nominal pace, and a worker never makes up lost time | Workers report delays of up to 250 ms each, which count as decoding |
| An engine's excuse went by the prompt's length, not by what it lacked | Router and bridge each had a copy of the rule | One function, `routing::excuse` |
| A bridge's progress was taken to mean that its engine had the request | A guess | The bridge says so |
| A whole response that broke off after its head was refused | It counted as begun | It goes to another engine |
| A worker's decoding time could overflow | Unchecked | Saturating arithmetic |

Three times now the router guessed what a worker knew, and each guess had a hole. The messages cost less than the guesses did.

The independent check then found what waiting for room had cost. A router that was cut off used to answer 503 after 2 s, and its clients went to
another. Now it held them for 9.3 s, and one long run through bridges failed its limit on service. I read that record as two faults that overlapped,
and was wrong: the old code passed the same check. A request with no token yet now waits only while there are workers.

## A cold prompt that is refused while the fleet has room

The short fault run sometimes refused one cold prompt of 37,000 tokens, at the same place in its traffic. There the load is about 95% of what seven workers can compute, and one of them then freezes.
It did not recur in ten runs on machines with enough CPU. So I traced every request that took over 4 s, on machines with too little, and found four ways to lose time. Which of them caused the first failure is not known.

| The trace showed | Change |
|---|---|
| The largest tenant's cold prompt got a third of its worker for 8 s, and a hit of the same tenant got nothing. Every lighter tenant may pass a backlogged one, so routers sent the others' jobs there | A job that has aged past its own length is passed only by a tenant with half its usage, or by one that is backlogged too. A third was tried, and made a quiet tenant's long context wait 2.1 s |
| A frozen router's jobs, which wait for their tokens, showed as 2 s of work for 7 s | They are left out of the worker's report |
| A job that lost its worker began again as the newest and longest job in a queue, with half its time gone | It goes ahead of new work. It is not called accepted, since then its compute would not count against the ten seconds |
| A long job saved its blocks once a second, so up to that much was lost | Four times a second |

Long runs of mixed faults then found three more.

- Two prompts of 45,000 tokens lost their workers at the same moment, chose the same new one, and both missed the deadline. One had been handed back twice when it first came, so it accepted any queue that kept its deadline. That limit also left out
  its own 3 s, because the measured pace made them 3.0001 s. A job that loses its worker is now choosy again.
- A stranded stream let new requests in as soon as its new worker reported progress, and missed its deadline before the next report. New requests now wait for its tokens.
- A router took itself for cut off only while its window was closed, which needs twelve samples. One whose links flapped placed too few jobs for that, and answered 429. Silence on two links is now enough.

## A stream whose first token is held back

A token is held back while a stop string may begin in it. The 200 went out at once all the same, so four streams in 1.8 million ended in an error with no text, which no SDK retries.
Restarting the deadline at the hidden token would have let the client wait 18 s for its first. The 200 now waits for a token that can be sent, and the check's excuse for such streams is gone.

## A request that is read before the stall is noticed

In one short fault run of eight, refusals took 10.08 s: the deadline of 9.3 s and the whole of the router's stall of 0.78 s. Only requests read after the router had noticed its stall were aged,
and the first can be read before that. Any request read after the stall began is now aged. This cause comes from reading the code and has a unit test; the race was not reproduced.

Ageing still errs the other way. For 5 s after a long pause it also takes 5 s from new requests, and the fault check found 20 of those refused while there was room.
