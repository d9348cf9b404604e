# Finding engines among pods

**The problem.** A bridge in each engine's pod meant that every upgrade of ours restarted every GPU. Other routers find pods by label.

**The client.** `kube`, with only its client, its watcher and rustls on the provider that we already use. It reads three fields of a pod's status, by a type of our own.
The largest new crates took 28 s (`k8s-openapi`), 20 s (`serde-saphyr`) and 17 s (`kube-client`) on a busy machine, beside ours. That build, of them and of all our crates, took 89 s. A build from nothing has not been timed.
The usual inference of a configuration is not used. It would send a bridge on a laptop to whichever cluster its user had last chosen.

## What a pod is

| Option | Why not, or why |
|---|---|
| An address | Addresses are given out again. The new pod would have the old one's credit, trial and record |
| A name | A StatefulSet gives those out again too |
| **A UID** | Chosen. It is in the target, in the digest that ends the worker's name, and in the ledger's key for a reserved engine |

A draining pod's queue would reach whoever has its address next, so it is ended at once when another pod is listed there. If two are listed, the newer has it.
A reserved pod bars newly named engines of its weights, as any reserved engine does, but not other pods, whose UIDs show that they are others.
The first tenant's claim stays on the weights, and so holds for a new pod too: engines of one model may share a cache behind them ([first-tenant.md](first-tenant.md)).

## A pod keeps its tenant

At first `--tenant` was the operator's word that the cache was empty, as it is for a named engine. An independent test (by a model) gave two tenants' bridges selectors that matched one pod, and the second tenant was served from the first's cache. A rollback of the chart's selector, whose tenant stays, would do the same.
A selector names no engine, so it vouches for none. So a reserved bridge refused a pod that the ledger showed with another tenant. But that record followed the first prompt, and bridges with different routers never saw each other's.

| Where to record it first | Why not, or why |
|---|---|
| At every router | Each new pod waits for all of them, two clusters still share no record, and the ledger grows with every pod |
| In an annotation of the pod | Whoever may patch a pod may change its image |
| **In a Lease named after the pod's UID** | Chosen. Only one bridge can create it, it outlasts every node of ours, and Kubernetes deletes it with its owner. Only a pod with one tenant needs it, and only before its first prompt |

## Not Ready

The simple way was to treat such a pod as gone. But it has the same cache when it returns, and its bridge would have forgotten that it leaks or has been shared.
It could also not return until its longest answer had ended. So it only rests: routers see it as draining, which can be undone.

## An API server that is down

Nothing changes except by an event, and a new list counts only once it is whole. Watches are renewed every 20 s, since the default would leave a silent one open for five minutes.
The one error that ends a bridge is a 400 before the first list, which is a wrong selector. A 403 is retried, since a Role may arrive after its pods.

## A wrong guess

A test expected a 403 for a second tenant once a pod that honoured salts had been replaced by one that did not. It gets a 503, because routers wait 15 minutes for what a stopped worker offered. The test now expects that, and checks what the engine saw.

`tests/bridges/test_pods.py` passes against a scripted API server, and against a real one under the documented Role. No kubelet was involved, so the service account's token has not been tried.

## The rules in detail

| What happens | What the bridge does |
|---|---|
| A pod becomes Ready | Tries its engine, and gives it work |
| It stops being Ready | Gives it no new work, and shows it as `draining`. Its answers, credit and tenant are kept |
| It is deleted, ends or loses its labels | Lets its answers finish. The kubelet stops the engine meanwhile, so give the pod a `preStop` sleep that outlasts them |
| Another pod has its address | Ends its answers at once. The new pod has no credit, and its own trial. Only the first tenant of the weights holds for both |
| The API server is down, or refuses the bridge | Logs that, and goes on with the pods that it knows. A bridge that starts then has none until it is back |
