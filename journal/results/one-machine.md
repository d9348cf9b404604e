# 1,000 workers on one machine

    bench/run one-machine

This starts 1,000 light workers, 4 routers and 4 stores with `quillpath up`, and lets them idle for 20 s. It then sends
1,000 requests a second for 20 s, whose 8,448-token prompts share prefixes.

The figures are of 674b11b, in one run on 6 cores of a shared 32-core AMD EPYC virtual machine.
The cluster was ready in 5.2 s, idled on 0.58 cores, and stopped in 0.6 s. All 20,000 answers were right.

| Role | Idle cores, together | MB each, at the start | MB each, after traffic | Most connections |
|---|--:|--:|--:|--:|
| Routers | 0.27 | 21 | 101 | 2,008 |
| Stores | 0.003 | 16 | 66 | 562 |
| Workers | 0.30 | 1.7 | 1.9 | 19 |

Memory is the proportional set size. Idle CPU goes to renewing leases, so it grows with workers times routers.

The benchmark also overfills one worker of 200,000 blocks, and makes it read them back from the store. Its resident memory peaked at 36 MB
in the light profile and 86 MB in the full one, within [its limit](../../docs/operations.md#sizing).

`bench/run fleet` [streams chats through 2,400 workers](../many-cores.md). On 32 cores, two runs at 6,000 a second refused 0 and 3.7%.
