# Many machines

2,400 light workers at speed 1 held **73,000 requests a second, 90% of the ceiling**, in three runs of 180 s.
The targets for faults, overload and routers' CPU are missed, mostly where a machine ran out of CPU.

The workers are real processes on 32 machines of 8 cores. There are 24 routers on 24 more, and 16 stores on 8 machines of 4 cores.
The routers have default settings, so they [divide the index](../../docs/architecture.md#the-index-in-a-large-fleet). The traffic is the steady workload as token ids.

The machines are AMD EPYC virtual machines of uneven speed. Each router shares one with a load generator,
and traffic between them goes through tunnels that use their own cores. [Deploying](../../docs/deployment.md#many-hosts) and [sending load](../../docs/load.md#many-generators) give the commands.

The figures are from one fleet, built from 678ec6c and the eight commits that end at ad1a929. Its steps were 40,000 a second, the faults, the three runs, the overload,
and 40,000 twice more. Each starts from idle at its full rate, with fresh requests and fast memory that was seen to be full after the warm-up.
All 52.8 million timed answers were checked. None was wrong, and no request failed.

## Steady traffic

Times are in seconds. The limits are 0.5 and 3 on extra wait, and 0.1% on refusals.

| Requests a second | Of the ceiling | Refused | First token p50, p99 | Worst tenant's p99 | Extra wait p90, p99 | Tokens a request: fast, peer, store, computed |
|--:|--:|--:|---|--:|---|---|
| 73,000 for 180 s | 90.0% | 0.022% | 0.08, 0.76 | 2.7 | 0.18, 0.64 | 29,681, 331, 8, 446 |
| 73,000 for 180 s | 89.8% | 0 | 0.08, 0.71 | 2.8 | 0.18, 0.61 | 29,650, 341, 10, 445 |
| 73,000 for 180 s | 90.0% | 0.072% | 0.09, 1.27 | 2.8 | 0.19, 0.81 | 29,553, 321, 12, 447 |
| 40,000 for 60 s | 49.3% | **0.78%** | 0.04, 2.52 | endless | 0.07, 2.40 | 29,773, 192, 31, 446 |

The three runs keep every limit. The merged report still does not mark them as sustained, because one generator began an earlier step a second late.
No rate between 73,000 and 97,000 was tried.

**Routers need spare CPU.** All but one of the refusals at 73,000 came from five routers, in spells of 2 to 6 s in which their machines had none.
The step at 40,000 began while four machines were still checking the warm-up's answers on every core, and their routers refused in its first 13 s.

## Faults at 65,000 requests a second

The targets are no refusal and recovery within 5 s. Recovery ends when every later second keeps the limits. The faults came one after another in a step of 92 s.

| Fault | Refused | Worst second's extra wait p90 | Recovery from the fault |
|---|--:|--:|--:|
| 8% of the workers frozen for 22 s | **9,143** | 1.4 s | **6 s** |
| One machine's two stores frozen for 22 s | 0 | 0.18 s | 0 s |
| A router killed and started again | **13,268** | 0.18 s | **10 s** |

- The workers always had room. In the freeze, three routers' machines ran out of CPU for 4 s as their open requests grew, and the other 21 refused nothing.
  A core of each machine was busy making later steps' requests.
- The killed router's requests went to the others while its port was closed. It was started after 0.7 s and was ready 4.3 s later.
  Its generator has no health check, and so gave it a full share from the start, which it could not carry while it loaded its index.

## Overload

At 97,000 requests a second for 45 s, 120% of the ceiling, routers answered **60,000 a second, and 48,000 in the last 20 s**. That is 82% and 66% of the sustained rate,
against a target of 90%.

The answered requests' first token took 0.5 s at the median and 5.3 s at p99. Both the routers' and the workers' machines were short of CPU, and one of the latter had over half of its
time stolen. Routers took that for a congested network, which caused seven refusals in ten. Limit the rate in front of a fleet that has so little CPU to spare.
On one machine, 96 workers with CPU to spare answer 96 to 97% of their ceiling at the same overload. [The journal](../scale.md#is-the-overload-worse-than-it-was) has those runs.

## Costs

| At 40,000 requests a second | 674b11b, 14 routers | 24 routers | 12 routers | Target |
|---|--:|--:|--:|--:|
| Bytes between nodes for a request | 18,700 | **14,300** | **13,200** | Half |
| Packets between nodes for a request | 48.5 | **28.7** | **24.3** | Half |
| All routers' CPU, cores | 36.3 | **36.7** | **30.8** | 12 |
| The largest router's memory, GB | 7.8 | 2.9 | 4.9 | 5 |

The first three miss their targets, though packets only just do with 12 routers. Of the 36.7 cores, 30 serve requests and other routers' lookups, and 6 follow the fleet.
Every router hears from every node, so a few large routers cost less than many small ones.

The figures for 24 routers are of the first step's last 35 s. A later step, which had to make up for the overload's refusals, took 19,100 bytes, 33.0 packets and 41.7 cores.
Those for 12 are of a last step of 30 s, after half of the routers were stopped.

| 24 routers | All routers' cores | The largest router's GB |
|---|--:|--:|
| At 73,000 a second | 59 to 61 | 4.2 to 4.6 |
| In the overload | 78 | **6.5** |
| Idle, 30 s after it | 3.9 | 4.9 |

The overload misses the target of 5 GB, and the other two meet it. The memo takes 1.3 GB of each router, and the index up to 1.5 GB.

## Other fleets

These are of commit 674b11b or earlier. Ranges span the generators and the runs.

| | 40,000 requests/s | Real CPU |
|---|---|---|
| Workers | 1,000 light at `--speed 2.4`, on 25 machines | 196 full of 50,000 blocks, on 28 machines |
| Routers, stores | 8, 12 | 4, 4 |
| Rate | 40,000/s, in three runs of 180 s | 5,416/s for 60 s |
| Share of the ceiling | 49% | 81.5%; no higher rate was tried |
| Answered, refused, failed, wrong | 21,594,370, 0, 0, 0 | 324,935, 0, 0, 0 |
| First token p50, p99 | 9 to 12 ms, 73 to 81 ms | 62 ms, 1.29 s |
| Routers' CPU together, memory each | 17.4 to 18.6 cores, 5.1 GB | About 4 cores, 0.6 GB |

![Requests a second against the fleet's compute, measured and simulated](scale.svg)

Only the points at 24 workers and below come from a search, and the hollow ones are [simulated](../../docs/benchmarks/simulation.md).
[The journal](../scale.md) estimates the cost of 10,000 and 25,000 workers.

## Streamed chats

**40,000 streamed chats a second are not yet sustained.** These are two steps of 180 s, with 2,400 light workers at speed 1 behind 35 routers, at half of the ceiling. Every answer was checked, and none was wrong.

| | Refused (limit 0.1%) | Timed out (0) | Extra wait p90 (0.5 s), p99 (3 s) | Token's age p99 (0.25 s) | Passed to another router | Routers' cores |
|---|--:|--:|---|--:|--:|--:|
| Default settings | 0.02% | **1.7%** | 0.25, **endless** | **0.32** | 5.8% | 74 |
| Batches of 140 ms, and a starved router stopped | 2 requests | **0.29%** | 0.27, **9.0** | **0.27** | 6.2% | 75 |

Chats had 200 tokens at 50 a second, over HTTP/2 with affinity by conversation and [weights](../../docs/deployment.md#a-balancer). Each router shared its machine with a generator.
The timeouts were at a few machines that ran short of CPU, and could not send their chats on to other routers fast enough. Two such machines had already been left out.
[The journal](../where-the-time-goes.md) has the builds, every step and where the time went.

## What `bench/run full-size` does

`bench/run full-size` starts a fleet on many hosts, sends it streamed chats and reports. Copy the checkout and a release build to each host, and run the same command on all of them:

```sh
bench/run full-size --hosts host1,host2,host3,... --me "$(hostname)" --secret "$SECRET"
```

It needs only Python 3.11, clocks that agree, and a private network with ports 7999 to 8002, 10000 to 15999 and UDP 7998 open. By default it takes 72 hosts: 24 for a router and a generator each, 40 for 2,400 workers, and 8 for stores. `--help` has the flags that change that.

1. Every host is timed with all its cores busy. If there are more than the fleet needs, those that lose the most time to other virtual machines are left out. The fastest of the rest get the routers, and the slowest the stores.
2. The nodes start, and the run waits until every router credits every other node. Here and between steps, it names any that are still missing after a while, keeps their logs and goes on.
3. The generators fill the fast tiers at three times the workers' speed, and make all steps' requests meanwhile.
4. Each of `--steps` begins a few seconds after the last has ended. By default those are three of 180 s at 40,000 requests a second, and one in which 8% of the workers freeze and a router and a store are killed. A step that leaves a fifth of its requests unanswered ends the run.
5. The nodes stop, and every answer is checked.

After each phase the first host prints when half, 90% and all of the hosts finished, what each role's cores did, the same for the last three hosts, and how long a sample of requests spent in each stage. After a step it adds which hosts the old tokens came from, and those hosts' own stalls and round trips. A table of the steps and of the seconds after the faults comes at the end, and its `--out` folder gets `report.html` and `report.json`. An error on any host ends the run on all. Hosts that were left out may be switched off, but for the first.

`--perf` also profiles one host of each role.

`--rehearse 8` in place of those three flags plays eight hosts on one machine, in network namespaces. Each then reports the whole machine's idle and stolen time. `--quick` is a small rehearsal of about a minute.
