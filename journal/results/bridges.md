# 1,000 engines behind three bridges

    bench/run bridges --seconds 12 [--freeze]

Three bridges of one [group](../../docs/engines.md#several-bridges) find 1,000 scripted engines by a pod selector, and join them to one router.
Each engine has vLLM's pages, a prefix cache, events and replay. It computes nothing, and its answer follows from the prompt, so every answer is checked.
The API server is scripted, unless `QUILLPATH_KUBERNETES` names a folder with `etcd` and `kube-apiserver`. The tests of pods take that variable too.

The load is 100 streamed turns a second, from 1,000 sessions of eight tenants. A session begins with 1,280 tokens, and each turn adds 256.
A tenth of the pods are then replaced in waves of ten, each new one at its predecessor's address. Last, one bridge is killed or frozen.

Each column is one run, on a build without link-time optimisation. The bridges, router, engines, API server and client shared four cores of a busy 32-core virtual machine.
CPU time and resident memory are the three bridges' together, from `/proc`. They are idle figures after 6 s of rest, while the engines' caches are empty.

| | Scripted API server, bridge killed | Kubernetes' own, bridge frozen | Target |
|---|--:|--:|--:|
| Idle: cores | 0.83 | 0.84 | 1 |
| Idle: MB an engine | 0.31 | 0.28 | 2 |
| Steady load: cores | 0.92 | 1.19 | |
| Steady load: earlier turns' tokens that hit | 100% | 100% | |
| Replacing a tenth: answers that failed | 0 of 1,613 | 0 of 2,601 | 0 |
| Replacing a tenth: tokens that hit | 95.6% | 96.8% | |
| Losing a bridge: until all 1,000 are live again, s | 2.9 | 4.9 | 5 |
| Losing a bridge: streams that it broke | 3 of 1,200 | 5 of 1,200 | |
| Losing a bridge: tokens that hit | 90.5% | 87.2% | |

No answer was wrong, and none was refused. A session whose turn comes while its engine has no bridge goes to another engine, and misses there.

A real engine's `/metrics` is far longer than these, and takes longer to read. Its trial also takes longer, which adds to a takeover.
