# Simulation

These runs are older than [today's admission](../admission.md).

**Every figure on this page is simulated**, apart from the real runs that it is compared with below.

    bench/run sim --quick         # 20,000 fault schedules and 24 workers: about 1 CPU-minute
    bench/run sim                 # this page's schedules and fleets: about 1 CPU-hour and 42 GB
    bench/run sim --only faults 240x16

`quillpath-sim` runs the product's own workers, store catalogs, reporting, probing, index, routing and request
state machine on a virtual clock. It imitates the network, the disk and the model. The seed decides the result, so the
hardware does not. Links and processors are unlimited, except in [`quillpath-sim congestion`](../../docs/benchmarks/congestion.md), so a large
fleet here shows that routing works at that size, and [only a real one](../../docs/benchmarks/scale.md) shows that its machines keep up.

The figures for fleets were last measured at commit 674b11b or earlier, and the count of faults at cb2e0c4.

## Against real runs

    quillpath-sim --search --seed 743673

`--search` takes the same steps as `quillpath load --search`, so a seed gives both the same requests. With 24 workers
and three seeds, the real and simulated verdicts agree on all 13 steps, at 752, 786 and 805 requests a second. Below the
ceiling the waits agree within 20%. Past it, the simulator's waits at p90 are about a quarter of the real ones.

## Large fleets

Steady traffic for 60 s, with one seed, starting with full fast tiers of 50,000 blocks. Every message takes 1 ms, and
events and load 20 ms more. Nothing was refused, and no token was wrong.

| Workers | Routers | Requests/s | Of ceiling | Fault at 20 s | Extra wait p90, p99, s |
|---|---|---|---|---|---|
| 24 | 16 | 737 | 90.5% | | 0.077, 0.82 |
| 240 | 16 | 7,451 | 90.0% | | 0.070, 0.60 |
| 2,400 | 16 | 74,469 | 92.3% | | 0.095, 0.66 |
| 2,400 | 16 | 55,823 | 69% | A tenth of the workers killed | 0.036, 0.34 |
| 10,000 | 64 | 167,097 | 49.5% | The same | 0.024, 0.21 |

The last takes the simulator about 35 CPU-minutes and 41 GB. `--cells N` divides a fleet into cells behind a gateway, which
[the journal](../scale.md) compares with one mesh.

## Fault schedules

    quillpath-sim faults --schedules 200000
    quillpath-sim faults --seed 742      # prints one schedule, and replays it exactly

A seed draws 2 to 4 workers with small caches, up to 2 stores, 1 to 3 routers with an index each, 12 s of
requests from two tenants, and up to 12 faults. `cargo test -p quillpath-sim` runs the first 5,000.

| On | Faults |
|---|---|
| Any node | Kill and restart, pause, one-way and two-way partitions, packet loss |
| Workers and stores | Power loss, several failing together, and lost, repeated, delayed and reordered events |
| Workers | Answering probes but no jobs, starved of CPU, full memory, reset, spill, corruption, drain |
| Stores | Wiped, full, silent or slow, and garbled, swapped or invented records |
| Routers | Skewed ranks. Clients resend and resume when one dies |
| Clients | Disconnecting, one tenant overloading the fleet, and closed loops |

Every schedule checks that:

- each token is right and comes once, and no wait passes 10 s, a router's own pause aside
- no credit is 5 s stale, and no request hits more than its own tenant has sent
- nothing is refused and no stream breaks while one sound worker could do all the work. Half of the schedules
  leave such a worker. A router may refuse while it is down or paused, and for a second afterwards
- after healing, credit is exact, a repeat hits, and no pin, load or claim is left

In 20,000 schedules with 158,727 faults, none of these is breached.
