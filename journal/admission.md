# One usage number, one test for overload, and shedding by cost

This replaces the rules on overload in [the door](door.md) and the labels in [standing](standing.md). [The line's order](order.md) and [hedging](hedging.md) take up what it left open.

## The problem

Overload was found by a growing queue, blamed on tenants, relayed through workers and excused after pauses. Jobs carried seven labels, and a table said who passed whom.
Each fix had added a rule, and the result still shed a tenant's cheap turns with its dear openings, took 9.3 s to refuse, and threw away half-computed prompts.

The cases and limits of `quillpath-sim pressure` were committed before the mechanism. The old rules held 23 of its 70 cases on seed 11. Nine were added later, in which the quiet tenant beside fifty floods
asks for 1% of the fleet. In the first ones it asks for 8%, which is four times a fair share.

## What was built

- **Usage** is seconds of service over weight, forgotten in 16 s. New work also bears all new work's usage when it meets a turn. So new work as a whole competes like one large tenant, and no rule says that turns go first.
- **One `Line`** ranks what waits as weighted fair queueing would finish it, and in an overload drops its tail. Nobody is blamed, and routers tell each other nothing. The lines for the router's CPU are the same type.
- **Cold prompts are paced** by the backlog of a sample of workers over their spare compute.
- **Nothing is shed at a worker.** A stand-in finishes a begun prompt first once its deadline is near.

## What each part gains

These are single simulated runs on seeds 1 to 6, on which the constants were chosen. The commits whose subjects begin with "Try" read them from the environment.

| Choice | Without it | With it |
|---|---|---|
| A last call for begun prompts, and long turns counted as load | Agents at 150% wasted 5 to 10% | Under 2% |
| A request that dies at its deadline is refunded | Closed loops with weights of 3:1 got 7:1, since the loser paid for what it never had | 2.5 to 3.5, until the next row |
| Lighter tenants pass at once only in an overload | Steady at 93%: cold prompts' p90 was 5.8 s | 3.1 s. Closed loops of long prompts, which are no overload, fell to 1.6:1 |
| With no overload, a cold prompt's extra usage fades as it ages | Steady at 95%: cold p90 3.5 and 3.1 s | 2.7 and 2.6 s with none at all. The old rules gave 2.6 |
| In an overload, turns pass their own tenant's cold prompts | One tenant's agents at 150%: p90 4.0 s, and 4.5% refused | Under 0.5 s, and under 0.1% |
| Queued short jobs keep cold ones out, and a tenant's cheapest are kept | The fault check's flood answered 0.94 of the sustained rate, on real processes | 1.33, with other small changes |
| 16 s of memory, and half of a job's own cost | With 8 s and all of it, 10 of 18 cases of floods and weights held | 13 |
| Usage in seconds, not tokens | A warm-up at 20 times the pace left its tenants heavier than a flood, and they were refused | They were not |
| Only a link's unanswered samples limit its samples | After a fivefold burst on tight links every order had a ping, so none was a sample. The window lapsed, and 11,328 attempts failed | 88 |

## On a seed that was not tuned to

On seed 11, 43 of 71 cases held. The eight floods of tiny prompts were not run.

| Cases | Old rules | New | What still misses |
|---|--:|--:|---|
| Overloads of 120 to 500% | 0 of 18 | 9 | Refusals go on for 8 to 18 s afterwards in seven. Agents' turns wait 0.5 to 1.5 s at p90 in four. Use, waste and the time to a refusal hold in all |
| A cold restart, or half lost | 2 of 12 | 12 | |
| One tenant floods | 5 of 7 | 7 | |
| Five flood | 5 of 7 | **1** | The quiet tenant's cold prompts wait for over 3 s, or are refused |
| Fifty flood, beside a tenant at 8% | 1 of 7 | 0 | The same. Its turns now keep their limits, except beside floods of turns. At 1% it holds three of seven |
| Weights of 3:1 | 1 of 8 | 7 | Closed loops of long prompts get 2.1:1 |
| Pinned memory | 2 of 2 | **1** | At 85%, cold prompts wait 4.7 s at p90. Routers' claims are unchanged |

Of twelve minutes at the edge of six workloads, on seeds 1 and 2, eleven held where all had. A flash crowd's cold prompts waited 3.4 s at p90, against 2.8.

Beside five floods, a tenant at 8% is not far enough below theirs of 18% to be let past their backlog. The old rules charged a tenant for always waiting, which told them apart.

## Counting unserved work, which lost

An independent test (by a model) went on from there. In an overload, work that was held and not served was added to its tenant's usage, up to what the waiting tenants get.
That is the commit "Count unserved work as usage in an overload, up to one fair share". It was taken out, because quiet tenants were then refused beside a single flood in two tests of `sim/src/overload.rs`.
Every flood reaches that limit, so floods keep their proportions, and a quiet tenant stands twice as far below them. With no overload nothing changes. These are single runs on seed 11, on which the constant was also chosen.

| Case | Before | After |
|---|--:|--:|
| Five floods, cases held of seven | 1 | 3 |
| Five of long prompts: the quiet tenant's cold p90 | 4.5 s | 0.8 s |
| Five of turns: its refusals | 4.9% | 0.45% |
| Fifty of long prompts, beside a tenant at 1%: its refusals | 0.9% | None, but a cold p90 of 7.5 s |
| Weights, cases held of eight | 7 | 7 |
| Agents at 150% from one tenant and from seven: turns refused | 0.3 and 0% | **1.1 and 0.4%** |

- Unserved work counts twelve times. At three times, a closed loop with a weight of 3 did not reach the limit, and got 4:1. The price is that two waiting prompts of a quiet tenant can reach it too, which probably broke those tests. Counting only what was refused is untried.
- A longer line for tenants that ask for less than those that wait mended no case, and lost two of weights and two of recovery. It is the commit "Keep a longer line for a tenant that asks for less than those that wait".
- On two real workers beside five floods of turns, a tenant at 10% still had 4 of 7 cold prompts and 6 of 106 turns refused. The old rules refused none.
- Pinned memory at 85% misses on seeds 1, 2 and 11. A faster gain from being held changes nothing there, and nor does finding no overload in a line of under eight.

What remains looks like one cause. The line ranks requests only to shed them, and whichever looks first gets a worker. The door should call them in the line's order.

## On real processes

These are single runs of a debug build, on four cores that builds shared. The quick fault check held, and its flood answered 1.26 times the sustained rate, or 1.5 through bridges.

The quick congested check, with links of 1.5 times and four of its faults, still misses two limits. Refusals took 5.0 s at p90 in the long dip, and the fivefold burst took 6 s to recover from.
The window serves the newest first while the line keeps the oldest, so those probably wait until they are pushed out. Shedding whatever the window had passed over for 0.75 s gave 2.1 s, in a run that missed four limits.
It also shed a light load unless it had a second condition, so it was taken out. The window should call requests in the line's own order instead.

## What lost, and wrong guesses

- I expected that pacing alone would stop the waste. Tighter pacing, a test of whether a prompt could finish, and forbidding long jobs to pass each other each left 4 to 14% with several tenants.
  A long context is too dear to move, so turns stay on the cold prompt's worker and starve it.
- I hoped that workers would need no word of an overload. Strict order by usage costs a healthy fleet too much, so the label has one bit for it.
- A line whose limit grew with the time since it last shed went on refusing for 6 to 20 s after an overload. Its length now follows the share that it sheds.
- Turns first in the line for the network carried up to 18% more, and recovered in up to 15 s where the usual order took 5.
- I took the five floods' harm to come from their starting with no usage. Forgetting three quarters of all usage as an overload begins cut the quiet tenant's refusals beside floods of turns from 4.9 to 0.9%,
  but none of the five cases that were run came to hold, so it was taken out.
- A job's own cost fading while it is held let a quiet prompt in sooner beside fifty floods, but wasted 4% with 600 tenants.
- One number does not decide who may take the reserved memory and seats. Each of fifty tenants with three endless answers uses less than one editor does, so the ages of open requests still decide that. This was reasoned, not measured.

## Why it was kept

It is worse than the rules that it replaced in three ways: a quiet tenant can be refused beside five floods, 85% of pinned memory no longer holds in the simulator, and the quick fault check through bridges refused 31 requests after a router's pause.
It is far better in a plain overload and after a restart, which are commoner, and the bridge's queue and the refusals for CPU already stand on its label. The regressions are known issues, and come before any further work here.

## Not done yet

- At 150% on real processes, from 1, 7 and 600 tenants, no later turn was refused, their p90 was 0.1 s at most, and the median refusal took 0.3 s. With one tenant, one request was still refused 5 s or more after the overload.
- Workers do not hand out their own memory, so routers' claims remain. A job that does not fit should wait at its stand-in, which knows when its answers end and can let small jobs fill the gaps.
- Slow jobs are still moved on a guess. A hedge before the first token can keep the slow attempt as a spare. It needs a budget, own time that is earned once, and a bill for the winner alone. A stream also needs its second attempt to skip the tokens that the first sends meanwhile.
