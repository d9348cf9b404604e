# Measures: an instrument that cannot flatter

## Never-seen tokens without hashing blocks

Hashing every block of every prompt is 1,900 hashes a request, and remembering them is 200 million entries for three minutes at 40,000 requests a second. The ledger works on segments: an edge is a segment id under a prefix, with the longest count seen there. The pooled LRU cache behind the link ceiling is a log of uses, each owning the tokens that no later use covered. Both cost a few steps a segment. 7.2 million requests took 25 s and 0.9 GB, their generation included.

Three things check it:

- A token-by-token cache agrees on 6,000 random requests.
- On Mooncake's conversation trace it finds 37.4% reuse and a ceiling of 1.99 requests a second a worker, which match the figures that we had for it.
- A lone real worker computes exactly the ledger's count, for token ids and for chat.

The paces are written down again in the client, and not imported from the worker. A worker that ran too fast would show as a rate above the ceiling.

## Work left over

The rule is that 98% of the never-seen tokens are computed within the run, but a client sees only first tokens. Counting none of an unfinished request is too harsh: it blames the fleet for cold requests that are nearly done. Counting all that were answered in the end would let a backlog through. A request that answers *d* seconds late can have had at most *d* × pace tokens left, so we count the rest. That is a lower bound.

Even an idle fleet leaves about a third of a second of offered work at the end. That is half a percent of a minute, and nearly 3% of a 12 s step. So a short step may leave as many seconds of work as a whole one, and never counts as sustained.

## The search

Short steps are too kind, since a backlog has no time to grow, and noisy: see the table in [workloads.md](workloads.md). So their bounds are thrown away, and whole steps bisect afresh from just below the best. On Mooncake they err the other way. Its first fifth has a ceiling 21% below the whole trace's.

A flash crowd is harsher in a short step too, because it gathers faster. One search for it climbed through three whole steps to 214 a second, failed at 305, and stopped there, because it gave up after three once it had a pass. It now bisects to 3%, for up to six.

The first version always began at 80% of the ceiling. That suits a router that refuses early. Routers that never refuse keep minutes of backlog from one such step, hence `--ramp-from`.

A refused request's tokens count as seen from then on. Left alone, they would be computed in the next step with no allowance, and one overloaded step would fail all later ones. They are sent again between steps, untimed.

The result is the best of up to six noisy minutes, so it leans high by a few percent on a small fleet. Every step is reported.

## Checking every answer

A memo of prefixes would hold a running hash for every segment ever sent. The checker keeps none. After the last step it sorts the requests by their segments and walks the tree, so each prefix is computed once and then forgotten. It takes no CPU from the timed part.

Sharing the requests among generators by tenant would divide the check evenly. But a generator beside each router would then tie tenants to routers, and flatter the routers' prompt memos. They are shared by position, and each generator pays for most prefixes again. For three minutes of 4,000 requests a second on 100 light workers, on a shared machine:

| Share | Answers | CPU to check |
|---|---|---|
| All | 721,355 | 69 s |
| 1/8 | 90,170 | 44 s |
| 1/32 | 22,543 | 24 s |

More generators hardly shorten the check. If that matters, move it to the merge, at the price of shipping every request's segments.

## Mistakes that the report calls out

- **A replay.** Sending a seed twice to one cluster gives a splendid and meaningless result. If fewer than 0.9 times the never-seen tokens were computed, no step counts as sustained. The default seed is random.
- **A late generator.** Waits run from the scheduled send, so lateness counts against the fleet, and it is reported. One thread keeps the schedule with ordinary sleeps, because Tokio's timers round up to a millisecond. Median lateness was 0.2 ms.
- **Workers left fast.** The warm-up speeds them up 50 times, and sets them back on an error or Ctrl-C too. SIGKILL leaves them fast until the next warm-up ends.

## A run in detail

1. One short request finds a wrong address, key or profile.
2. The warm-up fills every fast tier with unique prompts, introduces every user and repository, and plays a few turns a user. It is closed-loop and not timed. Light workers started with `--test-hooks` run 50 times faster meanwhile, except that one whose fast tier is already full keeps its normal speed until the others have caught up. So do not share the cluster with anyone who is measuring.
3. Each worker's `/metrics` must show its fast tier 97% full. `--no-fill` skips the filling, for a quick look.
4. Each step sends fresh requests, each to a random router. A broken connection goes to another router, and a broken stream resumes with `Last-Event-ID`. A refusal is not retried. Between steps, unanswered requests are sent again without being timed. Later steps count their tokens as seen, so the fleet must have computed them.
5. Every answer's text, finish reason and token counts are checked on all cores, the warm-up's too. In the full profile this takes as much CPU as the workers spent.

`--search` bisects with short steps, then tries up to six steps of full length, and reports the highest rate that was sustained. With `--rate R` it starts with a full step at R. Traffic with no never-seen tokens has no ceiling, so its search needs `--rate` or `--ramp-from`. Every step is listed with its offered rate and its own ceiling, which chance moves by up to 4% on 24 workers.

Each region has its own population, which scales with its fast memory. The manual's figures for the workloads are for one minute on 24 workers with seed 1, at `--rate` 400 (144 for `agents`, 80 for `long-agents` and 120 for `working-set`). The worst tenant is the one with the highest p99 time to a first token, among those with 100 requests if there are any.

With `--retry`, clients retry a refusal twice, as the SDKs do, and then send no more of that conversation. A turn waits until the one before has its first token, and is timed from then.
