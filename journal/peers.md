# Giving other routers a fair chance

The figures are in [docs/benchmarks/peers.md](../docs/benchmarks/peers.md). This is what went wrong on the
way to them. Nearly every mistake flattered us. Tuning used eight workers, steady traffic and steps of 20 s,
on a shared machine.

| What we saw | Cause | Change |
|---|---|---|
| vllm-router routed blindly | It drops a batch that has no `lora_name` field, with only a warning | Engines send the field, and every trial prints the peers' warnings |
| Dynamo found a gap every 5 s | Most likely its ZeroMQ heartbeats, for which the pure Rust library drops a peer | The stock engine uses libzmq, and the gaps went. It so left the product's workspace |
| Every Dynamo setting computed 5 times the never-seen tokens at 70/s | The selection service still counts active requests' blocks with `track_active_blocks` off. Its logged scores were near 30,000 | A prefill scale of 1,000 drowns that term |
| Hashing spilled at 4% load | 8 times a mean near zero is one request | An absolute slack |
| Dynamo over improved workers collapsed near 500/s | CPU on the shared machine, at about 5 ms a request. More threads in our proxy did not help | Measured on a quiet machine, where it held 707/s |
| A search that began at 80% of the ceiling would leave minutes of backlog | First-come engines never refuse | Searches climb from below |

## Settings tried

Tokens computed over never-seen tokens, and extra wait at p90, over stock workers at 70/s:

| Router | Setting | Computed | p90 |
|---|---|---|---|
| Dynamo | Defaults | 5.24 | 5.30 s |
| | Prefill scale 1,000, overlap credit 1 | 2.43 | 1.51 s |
| | Credit 1.25 | 1.44 | 0.12 s |
| | Credit 1.5 | 1.25 | 0.21 s |
| | Credit 2 | 1.05 | 0.05 s |
| | Credit 3 | 1.00 | 0.03 s |
| | No prefill tracking, a weight for each request | 8 to 9 | 16 s or more |
| SMG | A larger tree | 14.4 | 80 s |
| | Spill at 4 times the mean | 1.88 | 3.41 s |
| | No spilling | 1.01 | 0.02 s |
| vllm-router | Defaults | 2.47 | 0.49 s |

On first-come engines a spill is a 2 s recompute that blocks another engine, whose requests spill in turn.
So the best settings nearly never spill, and then every hit behind a cold prompt waits: that caps steady
traffic at about 30% of the ceiling.

Dynamo's best credit depends on the workload. Its score is clamped at zero, so a high credit makes all
holders of a repository tie, and an agent loses its conversation: 26/s at credit 2.5, 81/s at 1.3.

## What we expected and did not find

We expected to be clearly ahead of Dynamo even over our own kind of worker. Tuned, it reaches 86% of the
ceiling there. Most of our gain over stock fleets is the worker's order and the early store, not the score.
What routing and copying add is a shorter tail, no tuning, and a seventh of the CPU.

We also set the final runs' rates too low, from trials on the shared machine, so many are lower bounds.

## Finding the limits

Rerun with higher rates and a machine for each fleet, the lower bounds turned out to matter in both directions.

- Over improved workers we were ahead in all nine pairs of runs: by 3 to 7% on steady traffic, 5 to 11% on agents and 21% in a flash crowd.
  Tuned Dynamo reaches 91 to 94% of the ceiling on steady traffic, so there was no more to gain.
- Over stock workers the peers were better than we had published. vllm-router holds 220/s in a flash crowd, where 149 had been the highest
  rate tried, and Dynamo up to 302/s on steady traffic, not 217. The mean ratio fell from 3.4 to 2.9. A first-come fleet passes or fails a
  minute largely by chance, so the highest minute that held flatters it more than it does us.
