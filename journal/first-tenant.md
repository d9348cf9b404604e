# Who gets an engine that cannot keep tenants apart

**The problem.** Without a tenants file each key is a tenant, and such an engine served only requests with no key. Every SDK sends one, so llama.cpp answered 403 to every real client. "The first to come" had been rejected before, for two reasons: a restarted bridge could not know who that was, and engines that share a cache would each choose their own.

## What is claimed

| Option | Verdict |
|---|---|
| The worker's name | Another bridge gives the engine another name |
| The engine's address | `localhost`, an IP address and a DNS name are one engine, and `127.0.0.1:8000` is a different one on each host. It also leaves shared caches open |
| The engine's process | llama.cpp does not identify its run, and a cache behind an engine outlasts it |
| The whole cluster | Safe, but an editor's embedder and an agent's model could not have different keys |
| **The engine's own name for its weights** | Chosen. No bridge's flag changes it, and engines that can share a cache have the same. The cost is that a second key cannot have a second engine of one model without `--tenant` |

## Where it is kept

A bridge has no disk, so the claim is a grow-only set of names in the routers' ledger. A set with two names serves nobody.

- Merging alone would turn two clients that start together into such a set, for good. So a bridge asks routers in order of address, and each takes a claim only if it has none.
- A router with an empty folder must not decide while the one with the record is down. So a new claim needs an answer from every entry of `--routers`, and an old one needs only one router that has it on disk. A first draft wrote as it read, which would have left a half-made claim for the next request to trust.
- Claims under an earlier cluster secret count, since a new secret empties no engine.
- An earlier release's ledger becomes a claim of `default` on all weights, since that is whose prompts its engines hold.

**Dropped before it was built:** a numbered epoch that an operator raises after emptying the engines. `--tenant` already says that. A reserved engine's use is noted under its worker's name, so that dropping the flag does not give the engine back to the first tenant. That note is not awaited.

**What went wrong.** A full engine that had passed its trial and served one key was no longer called mixed. A silence then made it `unproven`, and that key's alone, where requests used to wait for the next pass. An existing test caught it.

**What an independent test (by a model) found.** A reservation was noted only under its worker's name, so `bridge --engine --tenant` followed by `--engines` gave the engine to a stranger. Adding it to the weights' claim would have stopped the first tenant's engines as soon as a second got one of its own. So reservations are a second set on the weights, which bars only workers that were not already the first tenant's.

**With a tenants file** only `default` could claim at first, so a cluster of one tenant refused that tenant. Letting a file's only tenant claim too was built, but needed a mark on `Tenant` that was no part of its identity. Now any tenant can, by name and id. The price is that a cluster with a file also depends on its ledger, unless it gives `--tenant`.

**Left.** A cluster that loses every ledger, or a new `--dir`, cannot know the last tenant. Nor can anything tell who used an engine before it was bridged.
