# Slow is not stalled

## The problem

On two live vLLMs of one core each, 14 cold conversations had turns refused that round robin began in time, and the bridges called the engines stalled.
I expected the false stalls to be the cause of the refusals. With openings of 480 tokens there was no stall at all, and four of the 14 were still refused.

## What was wrong

| Cause | Change |
|---|---|
| One prompt took 1 s and filled the bridge's window, so the next was sent only after its first token. vLLM plans a step ahead, and lost two steps on each prompt | Such an engine is given up to three turns |
| Any silence of 3 s was a stall | A step may take 2.5 times what its prompts predict, plus a second. Only prompts that were sent before it began count, at the last rate that was not in doubt, or a hang would explain itself. A frozen process still fails its health check in 2 s |
| A salt trial took 4 s of compute, and came again after 4, 8 and 16 s | A pause is at least 30 times the trial's compute beyond a second, up to the usual ten minutes |
| A probe that waited behind a trial was taken for the latency, which then doubled the measured rate | It is not timed |
| One stall, pause or grammar set the rate or the latency for up to 30 s. A prompt then looked large, and sat out the next stall | A first stall teaches nothing. The next turn confirms or undoes an abrupt fall, and latency rises by degrees |

These were not timed one by one. A hang within a small prompt of 2.75 s still showed too late for another engine. So such a prompt asks one once the step has taken 1.5 times its prediction, plus a second. It was then answered in 8.3 s.

| Openings of 480 tokens | Runs | Refused, of 56 | Slowest first token, s | All turns, s |
|---|--:|--:|--:|--:|
| Round robin | 3 | 0 | 6.5 to 7.8 | 25 to 30 |
| Before | 1 | 4 | Refused at 9.3 | 33 |
| After | 3 | 0 | 6.5 to 8.7 | 16 to 22 |

With openings of 830 tokens the burst needs about 10.5 s of each engine. In one run no engine was called stalled, but four first turns were refused, and four later ones of the same conversations were shed.
Round robin's run beside it did not finish. A router's deadline is 9.3 s, so what round robin begins in the last 0.7 s of the ten can still be refused.

Near that limit, these are the first turns of 14 that began within ten seconds, in alternate runs on a busy host.

| Opening, tokens | Round robin | Its last first token, s | Through a router |
|--:|---|---|---|
| 440 | 14, 14, 14 | 9.3, 9.9, 9.3 | 12, 12, 9 |
| 490 | 9, 11, 9 | 10.6, 10.4, 10.7 | 12, 12, 13 |
| 830 | 6 | 18.5 | 6 |

The engines' shares differed by one answer at most, and a prompt took about 1.4 s either way. So the first row is mostly the deadline's slack, which stays: the fault check's refusals take up to 9.42 s as it is.
Its last run may have met a salt trial. A routine trial on a slow engine now waits up to 10 s for waiting prompts. That was not timed.

## Equal engines

Bridges that started together measured 5,000 to 13,400 tokens/s on equal engines. Those that seemed slow got no traffic, and so no second measurement.

| Tried, on four scripted engines with 80 prompts in turn | Prompts at each |
|---|---|
| Price rates within a factor of 2 alike, and let idle engines draw lots for up to 0.1 s | 78, 1, 1 and 0, in a run whose noise was a factor of 3 |
| Also within a factor of 4, for an idle engine at which the request risks under 1 s | At least 4 at each, which is what the test asserts. Kept |

An engine that has had no request is also timed again with each trial, and the faster result stands.

## The seeded mix of stalls

| Fresh seeds | At once, on three cores | Passed | |
|---|--:|--:|---|
| 100 to 125 | 13 | 4 of 26 | The host was starved: direct answers of 6 s took up to a minute |
| 200 to 217 | 9 | 10 of 18 | Other tests took the same cores |
| 300 to 349 | 10 | 41 of 50 | Mostly starved too, but the traces led to the last row of the causes |
| 400 to 449 | 7 | 50 of 50 | With that fix, and on a quieter host, so the fix's own share is unknown |
| 500 to 549 | 7, on four | 50 of 50 | With [inferred first tokens](unstreamed-first-token.md) |
| 7000 to 7049, and 7100 to 7149 | 8, on four | 100 of 100 | With [bystanders that stay cleared](bugs/bystanders_follow_slow_request.md) |

The starved runs showed one more fault, which has since been fixed. If every engine missed its health checks for 2 s, requests without a token [got a 503 at once](bugs/brief_freeze_refuses_at_once.md), though they might have begun in time.

A request that is in the slow steps of two engines [still asks no third](bugs/bystanders_follow_slow_request.md). Nothing tells it from the request that caused both.

## The rules in detail

| What happens | What the bridge does |
|---|---|
| The engine dies or freezes | Withdraws credit and shows as `down` within 2 s. Requests that can go to other engines do. The rest outlast a freeze of 9 s |
| The scheduler takes no step while `/health` answers, as in a hang or a slow step | Withdraws credit after 2 s. After 3 s, or a second more than 2.5 times what its step should take, the engine has *stalled*: its bridge is not ready, and routers use it only as a last resort. After 30 s it shows as `down`. Answers that have begun are kept for 90 s. An engine with no counter of tokens, which unstreamed answers may have filled, has five minutes for both |
| A request with no token is in a stalled engine | Once its own prompt no longer explains the silence, one other engine is asked too, and the first to begin answers it. If that is the last sound engine, a small prompt that may have caused the stall asks it only with about 2.5 s left, or once it is half full. A request that came after the stall had begun may ask up to three, and all its attempts stay open. A large prompt has ten times its predicted time set aside, up to 90 s |
| The bridge is short of CPU, or steps take over 0.9 s | A small prompt asks one other engine too, once it has lost 2 s with its bridge or half of its time in slow steps. An unstreamed one whose first token is overdue does so only in the first case, and only on an engine with events |

An adapter on a live vLLM computed 15 times slower than its base model. A bridge knows only one rate for both.
