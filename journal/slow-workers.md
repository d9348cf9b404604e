# A slow worker goes on timing itself

## The problem

Two of 20 workers and one of ten stores ran for 20 ms in every 100, at 70% of the fleet's capacity for agents. Those workers still began 7 to 8% of all streams, and 6.7% of streams ended over 250 ms late.
A worker measured its pace only while it worked, and the measure drifted back to 1 within seconds. So it was slow, lost its work, looked sound, and got more. The score had no term for the answer, only for its first token, and slow workers stayed relays and sources.
At full size about one machine in five is slow.

## Options

| Design | Late streams | Verdict |
|---|--:|---|
| As it was | 6.7% | |
| Each router remembers the loss for 30 s | 0.7%, in an earlier trial | A guess both ways. A host that is still slow is tried again with real answers, by every router, and one that has recovered idles for a minute |
| Every worker always times itself | Not built | Four more wake-ups a second at each of thousands of sound workers |
| **A worker that has fallen behind goes on timing itself until it is on time** | **0.9, 1.7 and 2.0%** | A sound worker pays nothing, and routers keep no state |

**That misses the aim of 1%.** The first run was of an early build on crowded cores. The others had extra waits of 0.43 s at p90 and 1.5 s at p99. About as many streams began on the slow host as were late, probably because the price is below that of copying a long context. Pricing a slip of *s* at *s* / (1 − *s*), which is what an answer really loses, gave 1.4% in one run.
The timers' length is drawn at random, since a fixed one can keep step with a host's own period and never be late.

## Pricing the session, not the turn

Such a host makes a stream about 1.4 s late, and a copy was priced at 2.4 times its seconds. So a long conversation stayed, and was late at every turn. Lost time now has the copy's factor too. In two runs, **0.7 and 0.8%** of streams were late, with extra waits of up to 0.45 s at p90 and 1.5 s at p99.

## The price

A worker reports its *slip*: the part of all time that its answers lose. I first used the share of its pace. That is a ratio to the time that it worked, so one hiccup of 30 ms in a new stream read as a loss of 30%, worth 3 s. Over all time it is 1.5%, and costs nothing.

The price is the slip of an answer of 500 tokens. A request's own `max_tokens` would be exact for benchmarks, but real agents set it to tens of thousands. Only slip beyond twice the median worker's counts. Otherwise noise would move sessions about when every host is short, and their copies would deepen the shortage.

A copy is priced at its slower end, so the store wins once a peer has under half of its pace. I did not bar slow peers, as the trial had, because one that is still computing a prompt has no substitute. Relays need 85% of the reader's own pace.
The three parts were measured only together.

## What is left

An engine has no declared pace to fall behind, so a slow GPU is priced only by its measured prefill.
