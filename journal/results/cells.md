# Cells

    bench/run cells [--quick] [--parts rates forwarding growth loss] [--workers N]

Light workers served editor traffic, and every answer was checked. All nodes and the client shared four cores of a busy 32-core AMD EPYC virtual machine,
without link-time optimisation. Trust only the ratios. The figures were recorded in commit b4238d11, before 0.2.0.

| | Result | Target |
|---|---|---|
| Three cells of four workers, and one cluster of twelve, for 40 s at 89% of the ceiling | Extra wait of 0.13 and 0.12 s at p90, 0.82 and 0.72 s at p99. Cells computed 2% more | 97% of the sustained rate. No search was run |
| The first router's CPU for a forwarded chat | 0.66 to 0.72 of a chat's | 0.5, **missed** |
| A router among eight cells, against two, at 60 chats/s | 7 to 21% more CPU, and up to 6% more memory | 10%, **missed for CPU** in two runs of three |
| One of four cells of six workers killed at 60% of their rate, with no copies | Refusals ended after 52 s. The others' conversations had none, and took 0.33 s at p99 | 60 s |

## Three regions

    bench/run regions --copies [--quick]    # 9 minutes, as root, on 5 cores

Three regions of eight light workers are 75, 85 and 150 ms apart, and clients are near to all. Each gets 8 agents' turns a second, about 60% of what it sustains, with prompts of 90,000 tokens and streamed answers.
The limits are no refusal, and an extra wait of 0.5 s at p90 and 3 s at p99. **They hold while routers and stores are replaced, but not workers, nor when a region is lost.** No answer was wrong.

| While, in all regions at once | Refused | Extra wait at p90 | At p99 |
|---|--:|--:|--:|
| Nothing happens | 0 | 0.40 s | 0.8 s |
| Routers restart in turn | 0 | 0.49 s | 2.7 s |
| Stores do | 0 | 0.42 s | 1.3 s |
| Workers do, a quarter at a time | 0 | **1.2 s** | 2.8 s |

| After one region is killed | Its clients: refused, p90 | The others': refused, p90 |
|---|---|---|
| The first 30 s | **4 and 6%, 4.3 and 7.9 s** | **2%, 3.6 and 2.9 s** |
| From 60 to 90 s | 0, **2.0 and 2.7 s** | 0, **1.2 s** |

Of the lost region's open requests, **15 and 10 failed**. Waits are the worst region's. The first table is one run on a busy machine, and the second adds a `--quick` one.
