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

RESULTS

## What is left

- Stand-ins have none of these terms. They copy blocks, and a store backs them.
- Each router learns forks and growth by itself, so with many routers an opening spreads later.
- A burst of sessions whose own parts are tiny can still lose those at the second turn, if their engine is busy just then.
