# People, tokens and budgets

## The problem

An independent test (by a model) set the product up for 500 developers, and found no identity for them. One tenant shared a cache, but nobody had a limit. 500 tenants had limits, but shared no system prompt. Keys lay in the file as plain text, and no limit lasted longer than a minute.

## Hashes in the file

Routers already held only each key's SHA-256, and ids follow from those hashes. So writing the hash in the key's place changes no id and no cache.

| Form | Outcome |
|---|---|
| `"sha256:…"` among the plain keys | An earlier release would take that text for a key, and admit anyone who has read the file. Not built |
| A slow or salted hash | The commands' keys have 192 random bits, so it guards nothing, and a lookup would try every salt. Not built |
| `{ sha256 = "…" }` | Chosen. An earlier release calls it a mistake, and keeps its last good file |

What it cost: `load` took its keys from the routers' file, and now needs one with plain keys.

## A provider is a key

The first plan was a setting of its own, beside `keys`. But a tenant with only tokens has `keys = []`, whose default id depends on the name alone. A name that passed to another company would have kept its cache. Removals, bad files and other cells would each have needed a second rule too.

So a provider is an item of `keys`, and its "hash" is that of its issuer, audience and claims. Ids, `keep`, `revoke`, terms and the check in another cell then needed no change. Two things did: `rotate` passes it over, and a file with a mistake keeps it only while all its strings are still there, outside comments.

A verified token is remembered under its SHA-256, with only that item's hash and the person. Each request still asks the file and the ledger. Any change of the file or of a provider's keys forgets them all.

## Signing keys

| Question | Choice |
|---|---|
| When to fetch | Every 30 s, and for a key id that is unknown |
| Anyone can make up key ids | A pause in which unknown ids are refused lets a stranger keep a real new key out. So each such token waits for a fetch that began after it came, and fetches are a second apart |
| An unknown key during an outage | 503, since the router cannot tell. A bad signature under a known key is always a 401 |
| A restart during an outage | The keys are saved. They may have been withdrawn, so the provider is tried first, [for up to 20 s](bugs/slow_provider_locks_people_out.md) |
| For how long | A day. Tokens from before the outage have mostly expired by then |
| A set with no keys | At first an outage, or one bad reply would lock everyone out. [Now an answer](bugs/only_key_outlasts_withdrawal.md) |
| Leeway | None on `exp`, and a minute on `nbf` |

The library is `jsonwebtoken`, on the `aws-lc` that TLS already uses. The tests sign in at npm's `oidc-provider`, by its login form, with four algorithms. A small signer makes the tokens that no provider would.

## A day on a minute's machinery

A person is one more account at the [arbiters](limits.md), so copies, restarts and cells came for nothing. A day was harder, since usage is kept by the second, for 61 s.

| Option | Outcome |
|---|---|
| A window of 24 hours, in hourly buckets | Changes `usage.json` and the wire, with 24 entries for each person at each router. Not built |
| Counters of their own | A second copy of every rule on replicas and cells. Not built |
| Charge the whole day to the second that expires at midnight | Chosen. One entry, and no change of format |

A request passes its person's accounts before its tenant's, so one who is past a limit takes no colleague's room. That is a round trip for each account, in turn.

Three rules had assumed that usage is soon gone.

- A measure with no limit had the limit 2³² − 1, which a company's day of tokens can reach.
- `usage.json` was written every second while it had anything. It is 222 kB for 500 people at four routers, and is now written only after a change.
- Cells repeated every count every second, and dropped one that was 61 s old. A day's count now falls back on the dated usage that cells also send, and people's are repeated only while a request is open. The price is that two cells with no direct link do not hear those counts through a third.

## Figures

These are from two cores of a machine whose load average was about 150, without link-time optimisation.

**CPU.** `bench/run people --only cpu` runs four routers at once on one core, each with the same 100 streamed chats a second, for 20 s. The token has about 1,000 bytes. Figures are microseconds for a chat.

| Round | Key | The same again | Token | Token, with a person's minute and day |
|---|--:|--:|--:|--:|
| 1 | 1,851 | 1,841 | 1,843 | 1,951 |
| 2 | 1,896 | 1,909 | 1,893 | 1,979 |
| 3 | 1,743 | 1,745 | 1,750 | 1,843 |

A token costs from −0.5% to +0.3% against the two keys' mean, which is within their own difference. Limits cost 4 to 6%, with one router and so no round trip. A fourth round was spoilt by tests on the same cores. Each round has one token, so a first check is not in these figures.

**Links.** 500 people each sent a request to every router, and then loopback's bytes were counted for 10 s.

| kB a second | Before, or with no limits | In the first minute | After it |
|---|--:|--:|--:|
| Four routers (`bench/run people --only gossip`) | 58.2 | | 59.3 |
| Two cells, repeating people's counts of the minute | 4.9 | 157 | 4.9 |
| Two cells, as built | 4.7 | 20 | 4.8 |

A wrong guess: four routers went from 34 kB before any request to 59 kB after, and I suspected the budgets. The same requests with no limits gave 58.

## Not done

People share their tenant's place in the queue, with no fairness among them. Nobody can be shut out before their token expires. A router with an empty folder does not ask its peers for signing keys.
