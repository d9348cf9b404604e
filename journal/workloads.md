# Workloads: what to send, and how to get a fleet ready for it

## The problem

Every routing decision is judged by these workloads, so a careless one flatters or punishes for no reason. The only fixed points were the prompt's shape, the population (83 users, 21 repositories and 0.83 tenants a worker) and a mean of 400 to 500 never-seen tokens.

## Where the never-seen tokens come from

The mean alone decides little. If every request brought 445 new tokens, nothing would ever wait behind a long job, and any order of work would do. So 0.7% of steady requests open a cold repository. They carry 38% of the never-seen tokens, while the median request has 217. That is what exposed first-come workers: at 46% of the ceiling, the baseline computed exactly the never-seen tokens, with no miss at all, and still failed on an extra wait of 0.85 s at p90. `hot-prefix` has the same mean with no cold requests, so it is the easier workload in that respect, and comparing the two shows only whether one prefix is a bottleneck.

Two rules keep the workload from asking the impossible. Never-seen tokens are charged to the first request that has them, so a second request for the same cold prefix waits up to 2 s that no router can avoid.

- A user does not send a turn before the last one can have been computed.
- One user opens a cold repository, and the others move to it as their sessions end.

Both make steady traffic kinder than independent arrivals would. The flash crowd and the invalidation break the second rule on purpose. We did not measure a version without them.

Arrivals and cold requests are Poisson, and not smoothed. At 30 requests a second a worker, over 20 steps each:

| Workers | Step | Share of the step's own ceiling | Busiest 5 s |
|---|---|---|---|
| 8 | 60 s | 81 to 95% | 100 to 139% |
| 24 | 12 s | 80 to 102% | 88 to 112% |
| 24 | 60 s | 84 to 92% | 96 to 118% |
| 200 | 60 s | 87 to 90% | 92 to 99% |

So "steady" traffic overloads a small fleet for seconds at a time, and a small fleet is the harder test. One rate is not one load either, which is why each step is set against its own ceiling. Fixing the number of cold requests in a step would narrow that spread. We left it, because headline runs had begun.

## Filling the fast tiers

Steady traffic adds 445 tokens a request, so it takes 7,000 requests a worker to fill 200,000 blocks: 7 million for 1,000 workers. The warm-up uses 100 unique prompts of 32,000 tokens a worker, and then 415 requests of real traffic. 24 light workers are ready in 7 s.

The fillers stand for dead tails, and are what an LRU cache evicts first. That is slightly kind. In a fleet that has run for hours, a rarely used repository may have gone to the store, and here it has not yet. The pooled-cache model bounds the effect for a fleet that keeps one copy of everything: at most 2 tokens a request over 20 minutes of steady traffic. A fleet that keeps many copies loses more, and the later steps of a search run with the fillers gone.

## Bodies from one pool

The plan was to cache each segment's rendered text. At 1,000 workers that is 21,000 repositories of 140 KB, or 3 GB a generator, with rendering on every miss. A segment is now 12 tokens drawn from its id, and then a window on one pool of 524,288 tokens, rendered once. A body is about ten slices given to `writev`. The generator used 36 MB and 0.3 ms of CPU a request at 1,500 a second on a shared machine. Its profile is flat: 58% is the kernel, mostly wake-ups and the copy into the socket, and rendering is under 2%.

The cost is that unrelated prompts share text in their middles. A cache keyed by prefix cannot use that. One keyed by content could, and would look better here than it is.

Chat text would have had to be tokenised for the check, at about 1 ms a prompt. Its words are instead filtered to those that are one token wherever they stand, and the template's own tokens become three more segments. One ledger and one checker then serve both formats. A 40,000-token sample is really tokenised at the start to prove it. Eight of the nine pairs of vocabulary and template that we tried pass, and T5's SentencePiece is refused. The text has fewer than 200 distinct tokens, so it is easy on a tokeniser's word cache. Use real source code to measure tokenising.
