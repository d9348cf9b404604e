# Tests of people, tokens and budgets

An independent test (by a model) tried [sign-in, hashed keys and budgets](people.md) on running routers, with a signer of its own.

## Found and fixed

**A file with a mistake kept a provider that had left it.** A provider counted as still there while each of its strings was anywhere in the file. But a provider that is narrowed by `claims` keeps all its strings, and so does one that is deleted while another tenant has the same issuer and audience. With a typo in the same edit, the tokens that it had admitted went on working, in the old tenant. The search also blanked all but ASCII, so any typo shut out a provider whose claim had an accent.

| Option | Outcome |
|---|---|
| Seek the provider's exact text | A new `name` or layout would shut everyone out. Not built |
| Use the parser's recovery | It may drop a misspelt `claims`, which leaves the wider provider. Not built |
| Parse each `{ … }` and `[[heading]]` outside comments by itself, and compare its hash | Chosen. A slip inside a provider's own item stops its tokens, as one inside a key does |

Three smaller ones:

- An `email_verified` of `0` or `"False"` counted as verified. Only true, or no such claim, now does.
- The chart's schema refused the daily limits.
- CI's provider was pinned, but its dependencies were not. A failure of npm ended the whole run, and `--silent` hid why.

## Found and left

- A token that fits two tenants passes to the second once the first is revoked, or its entry is deleted. It gets nothing of the first's.
- A name's next holder with the same keys or `id` has the same id, and so inherits the day's usage. Its cache is empty.
- A provider's logout token is taken like an ID token, since no `typ` is checked.
- A new signing key under an old key id gets 401 until the next refresh, within a minute.
- A request whose estimate is over the rest of a budget is told that the limit is reached, even with 4,995 of 5,000 tokens left.
- When the commands turn `[[…keys]]` into a list, a comment under a provider's own `claims` heading is lost.

## What held

| Tried | Outcome |
|---|---|
| 35 tokens with odd claims and headers, such as nested lists, numbers for strings and a key of their own | None reached a tenant whose claims it lacked. The first tenant in the file wins, also against the alphabet |
| 1,000 unknown key ids, 200 at once | 6 fetches in 5 s |
| A token's stream, at `remove`, `revoke --end-requests` and a deleted entry | It ends. Another key's rotation leaves it alone |
| `hash`, `keep`, `rotate` and `remove` on a file with headed keys, a BOM and CRLF | Claims, order and cache stay |
| `hash` on 15 files of earlier releases, and `migrate` after it | The ids stay, and `migrate` reports the same |
| `purge` and `up --engine-owner` with a hashed file | The key works, and its hash is refused. A purge or rotation renews no budget |
| 8 people with 30 requests a day, three routers and nine kills under bursts | 27 to 30 answers each. All stayed refused after every router was killed |
| 20 requests a day in three cells of two routers, with a cell's routers killed, across midnight | Exactly 20 on each day |
| Token budgets through a bridge, at two routers | Headers and `usage` agree |

A wrong guess: `migrate` seemed to give other ids after `hash`. A part of each is random.
