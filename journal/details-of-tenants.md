# The finer rules of tenants, limits and the request log

The manual's pages on [tenants](../docs/tenants.md) and [limits](../docs/limits.md) have what an operator acts on. These are the mechanisms and corner cases behind them.

## The file

Routers look at the file four times a second. A file of 300,000 tenants takes 2 s to read, and meanwhile new keys and changed entries wait. While the file has a mistake, no change counts but a key's deletion. While an `id_check` does not fit its entry's name and keys, the id is a hash of those.

A request keeps the settings that its entry had when its body arrived. If another [cell](../docs/cells.md) answers, the `models` and limits in both routers' files hold.

A key's name is not logged if it holds a key. `tenant migrate` knows rotated entries by their `id_from`.

`--keep-old` lists the replaced keys' hashes in the entry's `outgoing`, and `--drop-old` revokes only those. Without `--only`, the first step replaces all keys, or those of `--key-name`, and the second ends every overlap.

## Removals and purges

`tenant remove` ends the tenant's requests, erases its cache and closes its term and all earlier ones. From then on, an entry of that name in a closed term gets a 401, whatever its keys and id. So no copy of the file that lags or is rolled back brings a key back.
The entry is deleted once the removal is [confirmed](../docs/clusters.md#who-must-confirm). If another program writes the file, add `--keep-entry`.

`remove` notes the next term under the name's hash, both in the file's `[next_terms]` table and in `.FILE.terms` beside it. `add` reads both, so one can be lost. No command makes a key for an entry whose removal has begun.

A removal is safe to repeat, even from an old copy of the file: the next holder keeps its keys and cache. The command exits with 1 while any router serves the name in a later term.

Removals by releases that had no terms still bar the ids and keys that they barred. Such a name's next holder needs no `term`, only another `id`.

- A purge holds wherever a node that knew of it can be reached. Until the router or the node with the blocks hears of it, the same id can still hit, and that is for good if every node that knew is lost. A new id guards against it.
- A purge that is heard late also erases what the name has cached meanwhile.
- Purges and removals outlast a change of the cluster secret.

## Charging

A limit belongs to a tenant's name and id.

- A request is charged an estimate when it starts, which is corrected as the real counts become known. The
  estimate for the prompt comes from the index. For the answer it is `max_tokens` on stand-ins, and the mean of
  the tenant's recent answers on real engines, which one that `max_tokens` cut short cannot lower. A burst of answers far longer than that mean can pass the limit,
  and the tenant then waits longer.
- Output tokens count for a minute from when they are sent. The rest of an open answer's estimate stays reserved, so room may come later than `Retry-After` said, by as long as the answer goes on.
- A request that is cancelled, refused or cut off is charged for the prompt tokens that were computed for it, which the [request log](../docs/limits.md#the-request-log) shows.
  If a client disconnects before an engine's unstreamed answer arrives, the tenant is charged the estimate for that answer.
- A stream that a stand-in hands back to make room for another is not charged for its prompt again.
- An accepted answer is never cut short by a limit. A request that is larger than a whole limit may start when
  nothing else counts against that limit.
- `/tokenize`, `count_tokens` and `input_tokens` count as requests. An engine is given one at a time, and tenants take turns.
- vLLM gives the hits of only one prompt of a batch. The log and limits take the others' from its events.
- llama.cpp counts only one answer of a request. So with limits or a request log, a batch of prompts or an `n` or `n_cmpl` above 1 gets a 400
  for a model that has such an engine.
  So does one whose unstreamed response shows that an unknown engine has counted in the same way.

## Adding up usage

One router, the tenant's *arbiter*, adds up its usage. The other routers ask the arbiter before each request, over their `--listen`
ports, which adds one round trip for tenants that have limits. A person and a day have arbiters and round trips of their own. Every router has a copy of the counts, and saves it every second as `usage.json` in its `--data` folder, so a restart gives no tenant a fresh minute.

| When | What happens |
|---|---|
| A request makes room under a limit, by ending or by using less than its estimate | Its last byte waits for one round trip to the arbiter, so that the client's next request finds that room. It waits up to 1.25 s, or 0.3 s if its client has already waited 4.3 s for a token, and not at all once the arbiter has been silent for 1.25 s |
| The arbiter dies, or is silent for 1.25 s | The next router takes over |
| A router has had no verdict for 3 s | It judges by its own copy |
| A router has just started, or has stood still for 0.5 s | Before it starts a request that has limits, it waits up to 3 s for the others' counts, or up to 6 s for routers that show life, and for as long as counts are still coming. The others wait up to 1.75 s for it, for the tenants whose arbiter it is |
| A request has waited for its limits for 7 s in all | It waits no longer, and gets a 503 if its router still lacks the counts |
| A router is killed | The requests that it had open remain charged at their estimates. Its streams from another cell's engines count as open for 9 s more, which is a [known issue](../README.md#known-issues) |
| Routers cannot reach each other | Each group of them allows the whole limit rather than refuse requests, so a tenant can exceed it. A round trip that suddenly grows by over a second looks the same, which is a [known issue](../README.md#known-issues) |

## Counting

Counts and charges are in the model's own tokens. An engine's usage gives them for a finished answer. A request for a count goes to an engine, unless the engines cannot tokenise and the router has the model's [tokeniser](../docs/prompts.md#choosing-a-tokeniser).
A body of over 1 MiB, and over 16 bytes for each token of the window, would hold an engine up. The router counts it with that tokeniser, or else answers 413.
For the other figures a router uses that tokeniser, or else asks an engine:

| What is counted | How the engine is asked | If it cannot tell |
|---|---|---|
| `/tokenize`, `count_tokens` and `input_tokens` | By its own `/tokenize`, which takes no seat | 400 |
| A notice's `prompt_tokens` | The same | `null` |
| A stream that is cancelled or breaks | vLLM and SGLang give running counts, which the client does not see | One token for each event |
| The prompt of a request that ends with no count | By its `/tokenize`, for up to a second | An eighth of the router's estimate |

Without a tokeniser, two figures are sent before the engine has counted, and are estimates: the `x-quillpath-tokens` header, and the usage in a Messages stream's first event, which its last replaces.

A request that moves may hit what its own first try computed. That is charged once, as is a prompt that two workers have at once.

## Lines of the log

```json
{"time":"2027-01-05T11:52:10.214Z","id":"6bf126600475ce50","trace_id":null,"tenant":"acme","key":"ci","person":"ci","user":"ann","session":"5f0c9a7e21d4b386","endpoint":"/v1/messages","model":"stand-in","version":null,"worker":"worker-3","outcome":"answered","cause":null,"prompt_tokens":{"fast":35840,"peer":0,"store":0,"computed":212},"output_tokens":16,"router_ms":0.21,"first_token_ms":15.3,"total_ms":15.4,"stages_ms":{"prepare":0.3,"wait":0.02,"choose":0.07,"first_token":15.0,"fetch":0.0,"answer":0.1},"choices":[{"worker":"worker-3","reason":"holds_most","tokens_at_worker":35840,"tokens_anywhere":35840,"work_ms":14}]}
```

| Field | Meaning |
|---|---|
| `cause` | For a request that was turned away or failed, the refusal's cause or the error's `code`. It is `router_stopped` for one that outlasted `--drain-s`, and `cell_link_lost` for one that came from a [cell](../docs/cells.md) which was then out of reach |
| `prompt_tokens` | The prompt by source. For a real engine these are its own counts, and hits are `fast` unless [its plug-in](../docs/engine-blocks.md) loaded them |
| `output_tokens` | Tokens in this response, with those that a resumed Responses stream repeats. A broken stream is [counted as above](../docs/limits.md#whose-counts) |
| `stages_ms` | Its time in each [stage](../docs/monitoring.md#traces). `prepare` begins with the request's head, and `fetch` is a part of `first_token` |
| `choices` | The first eight workers that it was sent to, with the tokens thought to be cached, and the time that it should need there with no queue. The `reason` is `holds_most`, `in_flight`, `holder_passed_over`, `no_holder`, `prefill` or `decode` |

`computed` adds up every worker that the request was sent to, so it can exceed the prompt if an answer moved to another worker.
For a request that ends before its first token, it is what a stand-in had computed by then, or the uncached tokens that an engine had been
sent. Such a request's line is written only once the worker has reported that count, so lines may be out of order.

A bridge that dies or is cut off counts with what it had sent its engine. A lost stand-in counts with its last report, which it makes every 1,024 tokens.
It may have computed and saved more after that. So if the next worker hits a whole chunk that the router did not know of, all such hits count as computed by the lost one.

For a request that is forwarded to another cell, `total_ms` counts from the first router, and `stages_ms` only from its home, whose log has the line. A try that a cell gave up is `cancelled`.

In `quillpath usage`, such a request's output includes all that the client had before the last try, even from a router that was killed. A stream that is cut between cells counts only as far as it arrived, and has no prompt tokens or user if its home's router was killed.

## When the log cannot be written

If a write fails, or hangs for a second,
the router logs an error at once and every five seconds after. Up to 64 MiB of lines wait meanwhile. Past that, new requests get 503 and no line.
Lines that wait are copied to `unlogged.jsonl` in the router's `--data` folder, so keep that on another disk. After a restart, the router adds those that are neither in the log's file nor in a plain one beside it whose name begins the same, such as `requests.log.1`.
The router also sets 8 MiB aside there, as `unlogged.reserve`, which takes the copies when that disk is full. Once half of it is used, or as soon as a line can be written nowhere, new requests get 503, and so do `/health` and `/ready`.
A write that a full disk cuts short leaves spaces at the end of the last whole line. A kill can leave half a line at the file's end, which the next write turns into spaces.
