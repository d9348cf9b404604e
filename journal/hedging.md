# Racing a slow job, in place of guessing

## The problem

A job left a stand-in that was short of CPU by giving its attempt up. An idle worker cannot tell that it is short too, so each move was a bet.
The rule weighed hope, fear and trust over 222 lines, and still lost [two](bugs/move_is_a_guess.md) [cases](bugs/slow_prompt_leaves_for_slower_worker.md), since the same reports can call for opposite moves.

## What was built

The slow attempt goes on beside the new one, and a job may be on four workers at most. A stand-in's answer is the same everywhere, so the router counts each attempt's tokens and passes on those that are new.

- The race ends when the newest attempt gives a new token. A slow one's token does not end it, or a stream would never leave.
- An attempt that is a quarter faster catches up within five times its gap. One that has not is cancelled.
- Own time is earned once, or the deadline would stretch. The tenant pays for one answer.
- Hedges draw on a bucket of 60 s that fills at 5% of the fleet's time. It fills by the clock, so other requests pay nothing for it.

## Options

| Option | Verdict |
|---|---|
| Race only before the first token | Drafted. It kept the whole guess for streams |
| Warm the second worker, and then restart the stream there | Reasoned only. The slow worker's tokens make each restart stale, so skipping is needed anyway |
| Fill the bucket with 5% of each request's service | Drafted. It takes a shared lock for every request |

## What went wrong

The first build refused a prompt beside an idle worker. Two starved workers' backlogs made the mean so long that the fleet counted as full, and the hedge was paced like new work.
A job that has a worker is no longer paced, and fullness goes by the median.

## Cost

A racing job pins its memory twice. Once the budget is spent, a job stays on its slow worker, and can be late there.

## What an independent test (by a model) found

No token was wrong, lost or repeated in 192 answers beside races, with either worker killed or frozen, stop strings and slow readers.

But the tenant paid for every try: 5,000 tokens for a prompt of 2,500. The meter knew races only of engines. Now the first try to answer is paid (`tests/routing/test_races.py`).

Streams, which a slow worker only slows, could also spend the budget that a request needed to keep its deadline. That was found by reading, and one try on real processes did not show it. A second 60 s is now kept for those that have lost half of theirs.
