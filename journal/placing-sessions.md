# Where a session begins

## The problem

Sessions with one system prompt crowded onto the engines that had it. An idle holder always won, by the price of the opening, and nothing in the score
counted what a session evicts. On six scripted engines whose caches the sessions would fill to 66%, two engines took all 48, and 81% of later turns missed.
Events did not help, since an evicted session went back to a holder of the opening.

## What "full" means

Every cache of a running fleet is full, mostly of sessions that have ended. So we first compared measures in a small model: six caches that evict in order of use,
four sessions for each, filled to 70%, and each new or evicted session sent to the lowest engine. These are the later turns that missed, over five seeds.

| Measure | Fixed sessions | Uneven engines | Sessions come and go | A few last very long |
|---|--:|--:|--:|--:|
| None: a lot | 2.4% | 7.0% | 3.9% | 3.6% |
| The share of the cache that is used | 0 | 0 | 4.5% | 2.9% |
| The age of the next block to go | 0 | 0 | 2.9% | 1.1% |
| The new tokens of the last ten minutes | 0 | 0 | 2.3% | 1.2% |
| Blocks, weighted by a decay of 300 s | 0 | 0 | 1.2% | 0.1% |
| **Blocks, weighted by the logarithm of their age** | 0 | 0 | 1.1% | 0.1% |
| A decay that is told the pace of turns | 0 | 0 | 1.0% | 0.1% |

We expected the age of the next eviction to win, since equal ages make one fleet-wide order of use. It lags: an engine looks good until it has taken too much.
The surprise was the first row. Most of the gain is in not being tied to the opening's holder at all.
The fixed decay ranks as well as the logarithm, but with turns a second apart its differences are too small to outweigh noise in a score.

## The rule

A bridge reports its weighted blocks and its limit. A router adds three terms, in `routing/src/sessions.rs`.

**Only a new session is priced by memory.** To move one that has begun causes the miss that the move was to prevent. An engine that has too many evicts one,
which then counts as new. No client says which requests are new, but the cache does: each turn leaves it at a block of its own, and new sessions all leave it where the opening ends.
An edited message forks too, so a longer prefix needs more forks before it counts as an opening.

**The opening's second copy is paid for by the sessions to come,** in proportion to the square of how much emptier the engine is than every holder. We did not build a discount by the number of forks alone.
An editor's repository has thousands of forks that never grow, and would have been copied to every engine.

**Growth is expected.** An agent begins with a few hundred tokens of its own. The router learns the mean growth of a session, and counts it on an engine until turns have brought it.

| Step, on 36 sessions that grow from 50 tokens to 10,000 after an opening of 11,000 | Later turns that lost their own part | Sessions on each engine |
|---|--:|---|
| Before | 22.8% | 12, 0, 0, 0, 11, 13 |
| The price and the shared opening | 5.8% | 4, 8, 8, 9, 2, 5 |
| Also expected growth, and 0.1 s for leaving a prefix | 1.1% | 6, 7, 5, 8, 4, 6 |

The last two changes were not measured apart. Most of the second row's misses were second turns, which moved for a few milliseconds of measured latency and lost 50 tokens.

Two faults were in the choice of candidates and in the limit. A long job weighed only the best four of its sample, so on six idle engines two might never be looked at; the emptiest now always is.
And a limit that was scaled by the engine's [counter](engine-capacity.md) was ten times too high until that was next read, so one engine took 15 sessions in a row.

## Results

These are single runs of `up --engines` before six scripted engines with no events, on a busy machine. A turn missed if it lost a tenth of its own part.

| Sessions | Fill | Before | After |
|---|--:|--:|--:|
| 48 of 8,000 tokens, after an opening of 1,000 | 66% | 80.7% | 0 |
| 44, after an opening of 11,000, from three clients | 71% | 14.2% | 0 |
| 36 that grow from 50 tokens, after the same | 72% | 22.8% | 0 |
| 24 that grow from 300, after an opening of 20,000 | 69% | 37.1% | 0 |
| 48 in Chinese | 66% | 92.2% | 0 |
| 40 in Chinese after an English opening, on a hybrid model | 60% | 86.9% | 0 |
| 48, with a host tier of untold size that is eight times the GPU | 66% | 84.9% | 0 |
| 48, on engines of three sizes | 66% | 77.6% | 0 |
| 48 of uneven sizes that come and go | up to 76% | 12.1% | 0.5% |

Three live vLLM 0.32s on CPUs had one layer of random weights and no flags for caches. OpenAI's client gave 18 sessions four later turns each, at 68%.
Before, 25 of 72 missed and one engine got nothing. After, five runs missed 0, 5, 1, 0 and 0, by counters that also take a bridge's trial for a miss.
The worst had 9, 6 and 3 sessions on its engines.

On eight batching engines with three seeds, agents' extra wait at p90 was 0.24 to 0.27 s before, and 0.19 to 0.26 s after. Its p99 was 0.51 to 0.81 s, and then 0.59 to 0.91 s.
With two seeds of editors it was 0.38 and 0.68 s, and then 0.40 and 0.52 s. The simulator's stand-ins gave the same figures before and after, digit for digit.
One run each of a flash crowd was short of CPU, and says little: 4.2 s before and 3.6 s after.

## What is left

- Stand-ins have none of these terms. They copy blocks, and a store backs them.
- Each router learns forks and growth by itself, so with many routers an opening spreads later.
- Engines on CPUs are placed less evenly. We suspect their measured rates: a difference beyond twofold can cost more than the 2 s of a full cache.
- A burst of sessions whose own parts are tiny can still lose those at the second turn, if their engine is busy just then.

## An editor's infills

CI found that the fourth infill on one context of 10,000 tokens went to an empty engine, in 18 runs of 18. Each forks from that context, as new sessions do from a system prompt. Only requests that generate now count as forks. Chats that ask several short questions about one document still look like new sessions, so that document can be computed on several engines.
