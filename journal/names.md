# What a name stands for

What this says of tenants has since been [replaced](identity.md).

**The problem.** Two names had no fixed meaning.

- A model's name meant whatever the first worker to reach a router offered. One worker with the wrong
  `--profile` won that race after a restart, and the router then gave wrong answers with status 200
  and turned the right workers away.
- A tenant's cache followed its name. A name that was removed and given out again hit all 8,192 tokens
  of its former holder's prompt.

Both faults are a router forgetting something that cannot be recomputed. Until then the design had no
such fact, and so no place to keep one.

## Options

These were weighed by argument, and only the last was built.

| Option | Why not |
|---|---|
| Serve a model only while all linked workers agree | One odd worker takes the model down. A restarted router that can reach only the odd one still guesses |
| The majority of linked workers decides | Routers with different views disagree, and the majority flips when the right workers die |
| Declare the model in each router's flags | Nothing makes two routers' flags agree, and clusters that were started by hand have no such flag |
| Derive the cache from a tenant's keys | Rotating a key would empty the cache |
| An `id` for each tenant in the file | Whoever forgets to change it leaks, and a default must be safe |
| Each router remembers removals | One that was down sees a new key under an old name, which is just what a rotation looks like |
| **A small ledger that every node copies and merges** | Routers and stores gain a file. Changing a model's definition now takes a command |

The ledger needs no consensus, because merging is commutative: a tenant's generation only rises, and a
model's later revision wins. A node's hello carries its copy. So a router knows whatever a worker knows
before it can send that worker anything, and a worker that is turned away is sent the ledger first, so
that it reports itself to the next router that has forgotten.

## Details that were not obvious

- **Generations are times, not counts.** With counts, a router that missed one purge would raise the
  generation to a number that is already in use, and its removal would do nothing. The clock only breaks
  such ties: a new generation is always above the last one known.
- **A router's file can lag.** Under Kubernetes one router may still list the old key after another has
  seen both the removal and the newcomer. It would then fill the newcomer's cache with the old holder's
  prompts. Refusing removed keys for good would stop an operator from undoing a mistake, so those keys get
  a generation of their own. We first accepted one cold start when a restored tenant later rotated its key, though
  the manual promised none. Now the new keys join the old ones if the two lists overlap, or if the name has
  [come back](#when-a-return-counts). Without that evidence, a change of keys looks just like a lagging router's step from the old holder to the newcomer.
  All removed holders of a name used to share that one generation, so one that was put back could meet another at a lagging router. Each now has its own.
- **Sweeps run twice.** A job that is running when its tenant is purged adds blocks until its router
  cancels it. A second sweep after 12 s needed no check on the request path.
- **Answers do not depend on the generation**, only block keys do. The first generation adds nothing to
  the hash, so stores from 0.1.0 keep their keys.

## When a missing tenant counts as removed

A half-written file can parse. Our first guard was that new contents must stand for 0.2 s, on the guess that rewrites are quick.
A script that paused 0.5 s for each tenant's key ended streams and deleted caches with it. The mistake was to give three
effects one delay, when their costs differ so much.

| Effect | If it is wrong | If it is late | Measured after a rename |
|---|---|---|--:|
| The key is refused | A request fails | A revoked key works | 0.47 s |
| Open requests end | The client resumes or retries | Answers that were already accepted go on | 2.4 s |
| The cache is deleted | Everything is computed again | Unreachable blocks take up room | 7.4 s |

Those times are from one run of a development build on a busy machine.

| Option | Outcome |
|---|---|
| A longer settling time | It delays revoking a key, and a file that is edited often never settles. Not built |
| Each router waits by itself before it tells the ledger | Meanwhile another router can go straight from the old key to the newcomer's, and take it for a rotation. Not built |
| Delete only when every router agrees | One dead or lagging router would hold up every removal. Not built |
| The ledger records the doubt at once; requests and cache go together after 6 s | Built (1dfe024). The fault check wants a removed tenant's stream ended within 3 s, and rightly |
| **The same, with requests ending after 2 s** | Kept |

- **The doubt names its successor.** While a name is in doubt, any other keys under it get the generation that a removal would bring. So nothing
  has to be deleted to keep a newcomer out, and routers that see one removal agree on one generation, where each used to raise it again.
- **Only progress restarts the wait.** Restarting it at every change would let a script that adds a tenant each second put off a removal for ever.
  It restarts when a tenant returns that vanished no later than this one. There are only so many of those, so a rewrite may take any time, and a removal still ends.
- **The wait counts good readings.** An empty or invalid file, a paused router and a router that is down add nothing.
- **The missing names are in `tenants.json`.** A restart with an unchanged file must not look like a return.
- **A key of a missing tenant gets a 401 at once.** A 503 would make SDKs retry through a slow rewrite, but a revoked key would then be invited to retry.

## When a return counts

At first one router's sight of a return closed the doubt for all. But a router with an old file that is rewritten in place also sees the tenant
vanish and return. Its next step, to the newcomer's key, then passed for a rotation, and the newcomer shared a cache with the old holder.

| Option | Outcome |
|---|---|
| A router that still lacks the name says so again when it hears of a return | It did so until the removal. Doing it for ever leaves a gap of one reading, and any length of partition. Not built |
| After any absence, only overlapping keys are a rotation | Safe, but a tenant that was once put back loses its cache to a change of keys that the manual calls safe. Not built |
| **The ledger lists, by router, the holders that left its file. A return counts when no router lists that holder** | Kept. A router that is down or cut off still objects. If it never comes back, that tenant's one-step rotation is a cold start |

A router that goes from no entry to other keys never withdraws its objection, which is what keeps the newcomer apart at routers that come later.

Two more holes were in how the file is read. Contents had to be read twice before they counted, so a name that was vacant for up to half a second
was never missed. The first reading now informs the ledger, and only refusing keys waits for the second. And the manual's way to hand a name over,
`keys = []` and a purge, gave the old and new keys one generation, which a lagging router could fill. A purge now reads the file first, and removes
a holder that has no keys there.

## A wrong guess: that a router without a disk would do

At first a router kept the ledger on disk only if given `--data`, and rival definitions made a *dispute*, in
which nobody served the name until an operator chose. Commit 6569520 has that design. The fault check then
restarted a router that only a new, odd worker could reach for 6 s. It gave about 60 wrong answers, and when
the network healed the dispute took the model down on every router, with 550 refusals by the end of the run.

So a router now has a folder by default. One that has `--join` and an empty ledger defines nothing until it
has heard from a router there. And the earlier of two proposals wins, which also took a state out of the code.

The same check then gave a store the disk of another cluster, which had the same secrets and the other profile.
Its later definition spread, and every worker was turned away. A cluster id in the ledger would not help a router
that has forgotten which cluster it is in. So a store now believes its file only about tenants, where being wrong
costs one cold start.

## What was checked

On a shared 32-core machine, with a development build:

- A router was restarted 40 times beside a worker of the wrong profile, and never served that profile.
- With 3 routers, 8 workers and 2 stores under closed-loop load from two tenants, one tenant was purged six
  times. Each command took 0.08 to 0.12 s. All 11,167 answers were right. Five requests of the purged tenant
  got a 503, and none of the other's.
- Release 0.1.0 filled a store under secrets saved with a byte-order mark and CRLF. This code then read all
  4,096 tokens from it.

## Block secrets

A worker with another block secret gives right answers and shares no blocks, so it is used and reported
rather than turned away. Workers send 32 bits derived from the secret, and the router names the minority.

Dropping a byte-order mark would have changed the secret of a cluster whose copies all have one, and
emptied its store. A worker with a marked file therefore seals with the clean secret and accepts both. The
cluster secret cannot do that, since block keys follow from it, so there the mark stays and is logged.

## What is still open

- A router that has lost its folder, has no `--join` (or reaches only itself by it), and hears only a new, odd
  worker for a second cannot be told from a new cluster. It takes that worker's word until it meets another node.
- A name that is removed and listed again before any router has read the file is a rotation, since the bytes before and after are those of one.
  Timestamps and file notifications can show that there were two writes, but an ordinary rewrite in place has two as well.
- A router that sees a removal only after it is over must remove the name again, to delete what the old keys cached through it. Caches drop
  all generations below a floor, so a newcomer starts cold once more.
- A router that has heard nothing of a removal, and whose file goes straight to the newcomer's key, sees a rotation until it hears.
- Every name that has ever been missing keeps an entry in the ledger, of about a hundred bytes and a few dozen more for each router.
- A real engine cannot drop one tenant. Its old blocks become unreachable, and age out.

## The rules for models in detail

| Who defines a name | When |
|---|---|
| An `up` with routers and workers, and no `--join` | Once all its nodes have started. It uses its own flags, and overrules what came before. Its routers have `--expect-model`, so they turn other workers away even without their folders |
| A router without `--join` | One second after the model's first worker arrives, provided that all its workers agree. For the first stand-in it needs `--founder` or `--expect-model`, or else it may be an old cluster's router that has lost its folder. Give `--founder` only at the first start, and after a change of the cluster secret |
| A router with `--join` | The same, but only once it has heard of some model, or has reached every address of `--join` and those routers have reached theirs, to a depth of six. The routers of an `up` without `--join` are `--founder`s, and need only one |

Until then, requests for the model get a 503. If routers that cannot hear each other define a name differently, the earlier
definition wins when they meet, or the later `redefine`. Clocks that are over 20 s apart are allowed for. A router whose folder was last used without `--join` brings no definitions when it joins.
Those that an earlier release left in a joining router's folder yield to a running cluster's.

After a `redefine`, the old workers get no new requests, and are turned away once the answers that they could finish have ended. A name that no worker offers is treated like this:

| The last worker that offered it | It is waited for | In `/v1/models`, and in the way of a request without `model` |
|---|---|---|
| Was lost | An hour | Yes. A model is then an outage |
| Was stopped | 15 minutes | No |
| Has given it up, or is back without it, under the same `--name` or `--group` | Not at all | No |

After that it is *withdrawn*, and a window or version no longer counts. A withdrawn model gets 503, and an adapter or other name 404.
No pattern ever takes such a name. To send its clients elsewhere, give routers a `--model-alias` that spells it out.
A name that the workers of two models offer belongs to the first, even if it is the second's `--model`, whose workers are then called misconfigured.
It passes to the other 10 s after the first's workers were stopped, or a minute after they were lost.
The ledger keeps up to 100,000 names, and routers know further ones only while they are offered.
