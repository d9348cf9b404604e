# Earlier releases

The changelog of every release up to c50942ea, with its upgrade steps, as each was written. Where one disagrees with [the changelog](../CHANGELOG.md), that holds.

## c50942ea

This release only fixes bugs. Its nodes work beside those of 0.2.0, and it opens their folders whole. No flag or chart value was removed.

### Upgrading from 0.2.0

Skip the steps for what you do not use.

Before you replace any node:

1. **Canaries.** Finish or roll back any canary. Chats that name no session are now assigned to versions for each tenant apart, so the two releases' routers may give one chat different versions.
2. **Split SGLang.** Give its bridges a `--weights-version`, without which they will take no requests. Its cache then starts cold. Bring an SGLang that is older than 0.5.23 up to that release, since a split one now answers only chats that its `/tokenize` takes.
3. **Engines that ignore salts.** Nothing changes for one whose tenant 0.2.0 has recorded, or whose bridge has `--tenant`. Any other must now show that it is unused.
   Give llama.cpp with `--no-slots` its `--metrics`, or it will get no hits. Any other such server that counts no prompts needs `--tenant`, `--trust-engine-past` or `POST /emptied`.
4. **Stores' supervisors.** A store that stops now copies its blocks for as long as they keep arriving, and exits with 1 if time runs out first. Let your supervisor wait longer, or give `--handover-s 20` to stop as soon as before. The chart already gives that.
5. **Settings that no longer work.** Correct any engine's address that names no host or lacks its comma, and any `OTEL_EXPORTER_OTLP_*` variable that names an unusable certificate or key. If a `--model-alias` leads to a name that has a comma, serve that model under another name.
6. **Programs that read the request log.** Its `model` is now an adapter's own name, so add up a base model and its adapters if you bill them together. In cells, read the new field `cell_try`, or a request that changed cells counts twice.
7. **Scripts.** Allow for the [commands that now fail](#commands-and-routines-that-have-changed). Add `--unlisted` where one purges former tenants. The table of versions in `status` has more columns, so read `--json`.
8. **The chart.** Build the image under a new tag, and set `image.tag`. Correct any limit, weight or repeated key or id that the chart now refuses, as routers already did.
   With Secrets of your own, their files' paths in pods change. A script that runs there must take them from `QUILLPATH_TENANTS`, `QUILLPATH_ADMIN_TOKEN_FILE` and `QUILLPATH_ENGINE_KEY_FILE`.

Then replace the nodes:

9. Go one node at a time. Start a node that has no `--data` at its old address, so that it finds its folder. You can move it afterwards.
10. Any order works, but with split vLLM take the decoders' bridges last. An upgraded decoder computes prompts itself until its routers and prefillers are upgraded too.

While both releases run:

- `share` and `tenant prune` exit with 1 if another cell has a router of 0.2.0. The share still reaches that cell within seconds.
- Without a `--weights-version`, an upgraded bridge splits no request with one of 0.2.0, and finishes that one's streams only by writing them again.

Afterwards:

11. Restart engines that embed or rank media, since a client may have planted an entry in their caches.
12. Restart vLLM's decoders, since they may hold a copy that came too late. Leave their prefix caching on.
13. Restart any engine that `quillpath status` names as one whose cache nobody may use.
14. Start once each store that was down during the upgrade, or wipe its disk. Purges wait only for stores that have run since.
15. If a purge fails for blocks that were converted from 674b11b, give the stores that it names `--purge-unowned`.
16. With the chart, delete any Secret that you have stopped using, since a rollback to a revision of the 0.2.0 chart would still read it.

To roll back, replace the nodes in the same way, bridges first. If the routers go back first, an engine with one tenant may need a restart after the next upgrade.
Bridges of 0.2.0 do not find the blocks that this release has stored for an engine on a CPU.

### Commands and routines that have changed

| When you | Now |
|---|---|
| Run `purge`, `tenant remove`, `tenant prune` or `share` | It exits with 1 while a cell or a store is down, or a router that did not stop cleanly. If that one is gone for good, run `quillpath node forget NAME` |
| Purge a name that the router does not know | It exits with 1, unless you give `--unlisted` |
| Purge the tenant of an engine that cannot forget | It fails even if that bridge is stopped, until you empty the engine and forget it. `node forget` holds for one cell, and `cell forget` covers all of a cell's engines |
| Take a store away | Run `quillpath node retire`, stop it, wipe its disk and forget it. Only `retire` fails if the others have no room for its blocks |
| Replace a store's disk or folder | Forget the old folder |
| Delete `blocks-v3`, or replace its disk | Make the folder `blocks-v3/new-disk` |
| Start a store that brings purges, removals or shares from another cluster, or that no router has sealed | It is turned away, until `quillpath node admit NAME`. A backup from 0.2.0 needs that if it knows more than the running cluster does |
| Let a removed tenant back in | Give its entry a new id. Neither a new cluster secret nor `tenant rotate` opens the old one |
| Delete or rename a hard link of a running router's tenants file | `touch` the file afterwards |
| Change a certificate, key or authority | It takes effect within a second. To change authority, first add the new one to every node's `--cluster-tls-ca` |
| Edit or reformat a saved record, such as `ledger.json` | It counts as damaged |
| Roll the chart back past a change of `secrets`, `tenants.existingSecret` or `keySecret` | The rollback stops at each role's first pod, until you upgrade again |

Routers' and stores' folders gain a few small files. A store also keeps a hard link named `.quillpath-*.json` beside its folder, and one under `~/.local/state/quillpath/stores`. Leave them there.

### Isolation

- A client's `uuid` for an image, sound or video no longer reaches the engine in embeddings and rankings, where one tenant could get the vector of another's image.
- A node keeps its default folder when its address or its routers change, so moving a port keeps removals and engines' tenants. A folder that 0.2.0 chose is found at its old address.
- A router or bridge whose ledger or claims are damaged exits, where it used to start without them and write over the file. Only their owner can read saved records.
- With split prefill on vLLM, no answer or later hit rests on a copy that may have outlasted its lease, and so hold another tenant's prompt. Decoders no longer reuse copied blocks for later requests.
- Nobody hits the cache of an engine that ignores salts unless its history is known.
- Nor does anybody hit what such an engine was sent after its bridge had stopped, as under `up` with another `--dir`.
- `up`, `status` and a bridge's `/engines` name an engine whose cache nobody may use. `/engines` has the new state `barred`.
- A cache behind pods keeps its tenant when the pods and every ledger are lost.
- Engines keep their tenants if another cell or another cluster's backup records a different one, unless they may share a cache.
- An engine that has leaked or mixed tenants stays barred when its bridge restarts, and confirms no purge.
- An engine is tried again when another process takes its address, as behind a proxy. To notice that, a bridge asks the engine for one page, or sends two short prompts, at each change of tenant.
- A pod's one tenant is served after a takeover while Kubernetes' API server is down.
- A name's new holder is no longer sent to its predecessor's engine, and no tenant gets a 403 while an engine that may serve it is starting.
- A purge fails while an engine that cannot forget may hold the tenant's prompts, even if its bridge is lost or stopped.

### Weights and moved streams

- A moved or split answer no longer mixes different weights from one path, or different adapters of one name. Bridges probe their engines. The known issues list what a probe can miss.
- A decoder no longer answers from the blocks of a prefiller that has another chat template.
- The plug-in declines an engine with `--enable-return-routed-experts`.
- A moved stream no longer gives reasoning as its answer, doubles a budget's closing phrase or gains part of a tag. Its count of reasoning allows for stop strings and leading white space.
- A custom tool's call no longer has its wrapper as the input if the model encodes that twice.
- A converted chat gets a 400 if the engine's template leaves out a part that the router's prints. An engine that renders no chats is judged by its counts of tokens, unless its bridge has `--trust-template`.
- Blocks of an engine on a CPU stay valid under a new kernel. Those that 0.2.0 stored still load, and are then saved again, so a store holds them twice for a time.
- With a format beside tools, an answer keeps the types that the schema gives it through references. A custom tool's call whose JSON is invalid is a 502, where that JSON used to be given as the tool's input.
- A stream with a seed, a penalty, a grammar or a forced call outlives its engine, if another can write it again.
- On a vLLM that runs on a CPU, requests for adapters and for their model take turns, since it answers wrongly if they run together. In return, a long turn can get a new request refused, or pause a moved stream for over ten seconds, which is a known issue.
- An answer that fills a window a little smaller than the largest goes on in the largest, and a stream that cannot move begins there, unless those engines are busy or away.
- Without `--tokenizer`, a request whose prompt is longer than the router guessed goes on in a larger window of its cell, if one is free, instead of being cut or refused.
- A greedy or seeded stream that cannot move because of its `logprobs` begins in the larger window too.
- A completion with no limit on llama.cpp, or with `"max_tokens": null`, gets the largest window, as a chat does.
- A split vLLM leaves a chat to its decoder if it has `documents`, or tools with a `tool_choice` of `none`. A prefiller that rendered those otherwise could kill the decoder.
- A cut stream in HTTP/1.0 ends with a reset.

### Purges and the ledger

- `purge`, `tenant remove`, `tenant prune` and `share` succeed only once every cell, store and router has confirmed.
- Neither another cluster's disk nor a store's secret can bring purges, removals or shares into a running cluster.
- A removed id stays closed under a new cluster secret.
- Shares outlast a new secret, the end of `--founder`, and the loss of the routers' folders.
- A router that hears of a purge late ends the tenant's requests.
- A purge holds after a return to an earlier secret, and erases earlier releases' blocks after a change of secret.
- A running node writes a deleted or damaged `ledger.json` again, and a start of 92908b1b no longer undoes a removal.
- `tenant prune` finds what every cell's stores hold, and exits with 1 if one is down.
- `cell forget` also holds at a router that was down.
- A store that runs on another `--data` folder, volume or disk does not confirm a purge for its earlier one.
- `tenant prune` exits with 1 if no router of a cell can read all of its tenants file. With `--yes`, so it does while a store is still erasing an earlier prune's blocks.

### Keys and the tenants file

- A request keeps its tenant's `models` and limits even if the entry is deleted while it waits. In another cell, it is kept to the entries of both routers.
- A router whose tenants file has been missing or forbidden for 30 s answers 503, where it used to serve the last keys for ever. So does one whose hard link, or mount of the file alone, an editor has left behind.
- A tenants file with a mistake also revokes keys that are in a block comment or were moved to another setting or table, and its narrower `models` and limits hold. A slip in a heading or in a `[[tenants.NAME.keys]]` table no longer revokes a key.
- A router starts beside a file with a mistake, and serves the entries that it can read whole.
- `tenant` commands change nothing on a full disk, reach a mounted file after a command was killed, and edit keys that are written as `[[tenants.NAME.keys]]`.
- A key's name that holds another key stays out of the request log, and `--key-name` refuses it.
- `tenant remove` also bars the keys that an entry had before an edit by hand, if a router that confirms it has ever read them. With `--keep-entry` it leaves the file alone, and the chart's guide now removes tenants that way.
- `tenant rotate` refuses an entry whose removal has begun, since the new key would never work.
- With a tenants file, a purge of a misspelt name no longer succeeds.
- Without a tenants file, `purge default` also reaches the key `default`.
- A command whose output cannot be written finishes its work, and exits with 1.
- The chart refuses limits, weights and repeated keys or ids that routers would refuse. An upgrade that follows a rollback restarts the bridges whose tenant it changes.
- No rollback of the chart starts a node with an earlier `secrets`, `tenants.existingSecret` or `keySecret`.
- In the chart, a new `group` hands a tenant's engines to its name's next holder, without a `tenantId`.
- A router reports a hard link or mount that a killed `tenant` command has left behind.
- A router restarts after its last tenant has been removed.

### Stores

- A store no longer takes a `blocks-v3` that is away for an empty one. It keeps those blocks, saves none there and confirms no purge, and `store backup` fails.
- `store restore` refuses a `blocks-v3` that links to nothing, and finishes if another disk was mounted there after its commit. What root restores, or leaves when it is killed, is open to the store's user, also when two restores make the same parent folder.
- With copies, a new store that lacks room no longer costs the second copy, and a partial chunk is read from whichever store has it.
- A store that stops now copies its blocks for as long as they keep arriving, and exits with 1 if time runs out first.
- `quillpath node retire` removes a store, and succeeds only once others have all of its blocks on disk. A plain stop, which is for restarts, exits with 0 beside full stores as before, and now waits for one that is briefly out of reach.
- A store whose folder was renamed away no longer confirms a purge for it. It keeps a small hidden file beside its folder to tell.
- A purge also erases what a killed restore left on a disk that was mounted late.
- `store backup`, `store restore` and `tenant migrate` fail on a file that they cannot read. They used to take it for absent.
- `tenant migrate` keeps every cache of a tenant that had several, passes over folders of an earlier secret, and reads the right ledger after a second upgrade. The ids that it writes bring no removed key back.
- `purge`, `tenant remove` and `tenant prune` exit with 1 while a store holds blocks that were converted from 674b11b and name no tenant.
- A store that stops also exits with 1 if its `blocks-v3` is away. While that is away, its blocks have no credit and `status` reports it.
- Blocks that are repaired or moved to another store keep their age. Repaired copies used to be evicted first.
- A store of an earlier release serves after an upgrade on a full disk.
- Routers no longer count on stored blocks that an engine cannot load because its layout or block secret differs.

### Versions

- A canary gets only its share of embeddings, rankings, infills, counts, short prompts and requests with an empty session. It used to get all or none of them.
- `/tokenize` and `count_tokens` follow `x-quillpath-version`.
- A second canary gets only its share once the first has been promoted, and `share` refuses to put every running version at 0%.
- A version keeps its sessions while its bridge first tries its engine.
- The page and `status` show each version's rejected and abandoned requests, and the time of its unstreamed answers.
- Saturation is that of a model's fullest version, so an idle one no longer hides an overload.
- `share v2=unset` ends a share even while v2 has no bridge.
- A tenant's `models` allow a model's other served names too.

### Cells

- An alias no longer answers for a model that another cell serves. A request that only a lost cell could serve gets a 503.
- Versions take their shares across cells, and a request finds any cell whose engines suit it.
- A request that changes cells keeps its deadline and its admission, and breaks at most two engines, even if their routers die with them.
- `quillpath usage` counts a request that changed cells once, if it is given all their logs.
- A bridge that lost its link and has come back is not counted among a request's two failed engines.
- An engine's stream outlasts a connection between cells that closes. A home that loses the first router logs `failed`, with the cause `cell_link_lost`.
- A stream or answer that is lost between cells is billed for just the output that arrived, even if its home's router was killed. So is a stream in a fleet of cells that a purge or removal ends.
- With no other cell left, a request tries more than two of its home's routers.
- When all routers wake from a pause, with or without their bridges, a drained cell answers nothing, and for up to 2.5 s a cell waits for a model that only another has, where it used to refuse it at once.
- A request that goes to a cell whose router has lately been paused no longer loses up to 5 s of its wait.
- A prompt that is too long is refused for that, even if the last cell tried serves only another tenant or version.
- A request finds its model's cell even if the name `model` is spelt with JSON escapes, or its body has over 256 members.
- Limits hold across a cut link and a replaced router. While a link is cut, a request with limits waits for one round trip to the other cells. A lost cell's usage expires on time, and `Retry-After` counts all cells.
- A cell asks the others up to three times before it refuses for `open_requests`, so it less often refuses a tenant that is within that limit.
- `quillpath_health` shows a cell that is lost, and the page and `/status` one that has an outage.
- A chat without a limit goes to a cell with the largest window, or one within a sixteenth of it, as it does among one cell's engines.
- A drain outlasts a router's folder, even in a cell that was forgotten and has returned. `cell drain` exits with 1 if the cell alone serves a name, a version, a window or a tenant.

### Overload

- A burst that comes just after a flood has stopped is no longer refused as a part of it.
- A quiet tenant's turns are no longer shed as several floods begin.
- A vLLM prefiller or decoder computes a cold prompt in slices of at most 0.5 s, so a flood's first prompts no longer hold another request for 5 s.
- A stream is no longer cut or stalled because a second try that had fallen behind replaced the worker that was giving its tokens.
- A large fleet of stand-ins that is short of CPU finishes what it has accepted. It holds new requests, and moves and races few jobs.
- A router that is offered many times its capacity over HTTP/2 refuses the excess in time. It may then reset refused uploads on any connection.
- A flood over HTTP/1.1 no longer starves a router's streams and its workers' links, or shuts new connections out. At the limit on connections, a 429 closes its own.
- A tenant's share, the reserve of memory and batch work's place follow the traffic of all routers. Routers now link to each other for that even without a tenants file.
- Streams that lose their worker take turns with running streams if no stand-in has memory for them. In return, a running stream can pause for its turn.
- A stream that starts again after its client has stopped reading keeps its tenant's class. It went behind all interactive work, so another tenant's flood could end it.
- A stream that its client resumes counts as a conversation's turn, even where its prompt is cold.
- A quiet tenant is no longer refused as a flood of long prompts begins, on stand-ins or on an engine that has yet to answer.
- After a router's pause, a new request waits for workers that wake later, where it got a 503 after a second. In return, a router that wakes and really is cut off gives its 503 later, though still within the ten seconds.
- A busy stand-in no longer holds an answer's last token back for its batch.

### Engines

- Beside tools, a format keeps its own definitions, and an answer that the engine's parser has spoilt is an error. A call that was cut after some text is no longer marked as complete.
- A message that is too large for a link fails only its own request. A streamed batch arrives as it is answered, and `cache_salt` has at most 1,024 bytes on every endpoint.
- A new request waits for a fleet's only bridge while a proxy keeps closing its links.
- A request that kills its engines' hosts reaches only two. If an SGLang's prefiller and decoder cannot reach each other, another pair is tried.
- An engine with gauges but no events takes requests behind a long prompt that has ended unseen.
- An unstreamed request no longer passes ten seconds behind a long prompt that overruns. An engine without gauges is asked for a stream of plain text, so that its waits and hangs show.
- Another bridge of a group takes an engine that its own bridge cannot reach. One that takes over keeps the seats that are reserved for quiet tenants.
- A slow adapter's prompts are given the time that its last two needed. On vLLM with events, every prompt of a batch is charged by its own hits.
- A long batch of embeddings or rankings is no longer refused by an idle engine, nor its engine taken for hung. A llama.cpp that embeds can join while it is busy.
- Embeddings, rankings and infill go to an engine whose window holds them, and half an emoji no longer fails them. `/tokenize` works for a model that only embeds.
- Every answer of an infill is passed on and charged. A ranking on SGLang is charged for all its documents.
- A bridge follows a change of `--engine-key-file`, and keeps its engines when it runs out of open files. `1e999` in a body that an engine must count gets a 400.
- Requests are no longer refused for a slow one beside them that stalled their engine, or refused 5 s late after their bridge's pause.
- An answer no longer hangs when only the engine's end of its connection is reset, as by a firewall. If that connection's packets are dropped instead, it moves after about 14 s.
- A bridge refuses an engine's address that names no host or lacks its comma.
- An unstreamed request that hangs an engine with events is refused in time, also if other answers went on for a while after it came.
- A request that comes just as its engine freezes moves to another after 2 s, where it could take 7 s.
- An `n` such as `2.0` or `"2"` takes a seat for each answer.

### Limits, bills and tools

- With tracing on, a router starts on a system with no certificates, and the image has the usual ones. `OTEL_EXPORTER_OTLP_CERTIFICATE`, `_CLIENT_CERTIFICATE` and `_CLIENT_KEY` are honoured.
- A batch of embeddings or rankings that is refused as it waits in an engine behind another is not charged.
- Nodes follow renewed certificates, keys and authorities with no restart. A router's expired certificate degrades health.
- Output tokens count for a minute from when they are sent. A request that follows a long answer through a distant router is not refused as if that were still open.
- What a cut-off stand-in went on to compute is not reported as the same request's cache hit.
- A router answers 503 while 64 MiB of lines wait for its request log, where it used to drop answered requests' lines.
- Lines that wait for the request log's disk are kept in the router's `--data` folder, and outlast a restart.
- Saturation counts the time that an engine is seen to spend on short prompts.
- With a divided index, a restarted router is not ready early while it lacks a store that its peers have.
- Health is an outage while every router drains, and only degraded in a cell that forwards its requests. The page and `status` show waits of over 20 s. The page counts cancelled work, points to other cells when its own is gone, and updates its verdict while text is selected. The cells' column "Filled" is now "Takes".
- Commas separate the aliases of `--model-alias` and `QUILLPATH_MODEL_ALIAS`, where a list was read as one alias.
- Certificates and keys are read after a byte-order mark, an indent or a missing line end.
- `up` does not pick a port that another `up` has as its `--port`, even while nothing listens there.
- `usage` converts times to UTC, counts a line with an unknown outcome as damaged, and reads lines that end in a carriage return.
- The request log has an adapter's own name as its `model`.

## 0.2.0

### Upgrading from 92908b1b

- These nodes and older ones refuse each other. Start a second cluster and move the clients to it, or restart every node at once. From this release on, a cluster is upgraded one node at a time. Engines and their plug-in need no restart. Upgrade a plug-in only after its bridge.
- `--version`, `status` and the `version` label of the metrics now give the release and its commit, as in `0.2.0+1a2b3c4d`.
- Give `--founder` at the first start of a new cluster of stand-ins, if its router has neither `--join` nor `--expect-model`. Give it also at the first start after an upgrade from 674b11b, or from any release if the router's folder was not kept. `up` and engines need nothing.
- With engines of several windows, a chat without `max_tokens` now waits for the largest. Give routers `--answer-room N` to let smaller engines serve it.
- A session no longer changes its version of the weights during a slow step or a hang. It is refused until its engines step, or fail their health checks.
- Each role now has its own crate, so a `--log` list names `quillpath_router`, `quillpath_api`, `quillpath_bridge` and so on, in place of `quillpath_server`.
- An engine serves several tenants only if it shows that no cache lies behind it. vLLM and SGLang now do so with their default flags. These no longer do: vLLM with `--disable-log-stats` or with the plug-in of 9bb35fe, SGLang with `--enable-hierarchical-cache` or another flag that the bridge's log names, an SGLang whose `/server_info` has no `launch_command`, and other kinds of server. If every cache behind such an engine honours `cache_salt`, give its bridge `--trust-engine-cache`.
- On vLLM before 0.33, an unstreamed chat with an engine's own grammar and `include_reasoning: false` gets a 400 if the model calls a tool, since the call may have been cut unseen. Stream it, or upgrade vLLM.
- Without the model's `--tokenizer`, `count_tokens` and `/tokenize` now ask the engine. `count_tokens` gets a 400 if that cannot count, and a notice's `prompt_tokens` is then `null`. Both used to give another vocabulary's count.
- Restore a store with `quillpath store restore` while it is stopped. A running store no longer takes in files that are copied into its folder, nor watches for records that another program overwrites.
- In Messages and Responses, an engine that renders no chats gets no system message, tools or calls. Give routers the model's `--tokenizer`, or its bridge `--trust-template`.
- In Messages and Responses, reasoning that an engine leaves in the text now always begins with `<think>`. Send the text back whole.
- `count_tokens` and `/tokenize` now count towards `requests_per_minute` and `open_requests`, and are logged.
- A chat whose regex or grammar would rule out its `tools` gets a 400. Set `tool_choice` to `none`.
- If a server other than vLLM and SGLang has no reasoning parser, and its prompt opens a thought, give its bridge `--engine-reasoning opened`.
- A call's id in Messages and Responses now has an ending of the router's. A format gets a 400 with an answer to continue, and so does `structured_outputs` beside tools.
- A chat completion with both `tools` and a JSON `response_format` now lets the model call them, so be ready for calls. It gets a 400 with `n` above 1, `logprobs` and a few other fields. For the format alone, as most engines gave before, set `tool_choice` to `none`.
- A template that does not print schemas as JSON now gets each tool's schema in its description, so such prompts are longer and miss the cache once.
- `load --merge` no longer reads `--records` files of earlier releases. Merge those with the release that wrote them.
- Routers now export spans if `OTEL_EXPORTER_OTLP_ENDPOINT` is set. `OTEL_TRACES_EXPORTER=none` stops that. The request log now holds the ids that clients give their users.

A cache now belongs to a tenant's entry as it is written. These steps hold for an upgrade from any earlier release:

- If you have a tenants file, stop the old routers, which refuse ids. Then run `quillpath tenant migrate --tenants FILE --from DIR` on the file that they last used, before any edit by hand, and give every router the result. `DIR` is the folder of `up`, of a router or of a store, and `--from` may be repeated. `up`, and a router that finds its old folder, stop until this is done. A router with an empty folder starts cold and erases nothing, and `status` prints the command. A cluster with no tenants file needs no step.
- Rotate keys with `quillpath tenant rotate`. Keys that you change by hand start with an empty cache until `tenant keep`. If a program writes the file, have it write each id that `tenant list` shows after the migration as `id`, with no `id_check`, and a new one for each new customer.
- Replacing all of a name's keys no longer erases its cache, and `tenant prune` leaves it. To hand a name to another customer, use `tenant remove` and then `tenant add`, or `purge` it.
- Deleting an entry no longer erases its blocks. Use `tenant remove`, or schedule `tenant prune --yes`.
- If an engine ignores salts, give its bridge `--tenant-id` beside `--tenant`. `tenant list` prints the ids.
- Engines' own memory starts cold once, and what an engine cached without its bridge no longer hits. The blocks that they stored under 92908b1b are kept.
- To erase blocks that were converted from 674b11b, give stores `--purge-unowned`. Purging every tenant no longer does it.
- A tenants file with a mistake now revokes the keys that it lacks, and `status` exits with 1 until it is mended. Write a new file and rename it over the old one.
- An engine that cannot keep tenants apart, and has no `--tenant`, now serves the first tenant to use it, and needs a router and a bridge with folders for that. With `--tenant`, only the router needs one. A cluster that keeps its routers' folders goes on serving only requests without a key there. If you start with new folders, empty those engines' caches or give their bridges `--tenant default`.

A Helm chart replaces the Kubernetes manifests. It runs real engines, and no stand-ins. Clients are refused between the second step and the third:

1. Migrate the tenants file, with a store's ledger as the folder:

   ```sh
   mkdir old && kubectl exec quillpath-store-0 -- cat /data/blocks/ledger.json > old/ledger.json
   quillpath tenant migrate --tenants tenants.toml --from old
   ```

2. Run `kubectl delete -f` on the earlier release's manifests, which leaves your Secrets and the stores' volumes. Then put the migrated file in `quillpath-tenants`.
3. Install the chart as `quillpath`, so that the Service keeps its name. Give it your four Secrets, which have the names and fields of that example.
   With `stores: {replicas: 2, size: 2Gi}` the stores keep their volumes, and the ledger in them.
4. In place of `kubernetes-engines.yaml`, set `plugin`, or run the engines with no bridge, on the pod's address, and set `engines.selector`. KEDA replaces prometheus-adapter.

### Added

- Cells: clusters in several zones and regions serve as one fleet, and survive the loss of one.
- Canaries: `quillpath share`, the header `x-quillpath-version`, and each version's figures.
- `quillpath load` finds the sustained rate of real engines, behind any router.
- Saturation counts what workers really do, slowed streams included. Cancelled requests show with their cost, and new workers fetch hot prefixes.
- `quillpath usage` sums request logs. The log now has a key's name, the client's `user` and the trace's id, and a tenant can be kept to some `models`.
- Stores can keep copies of each block, and reads go on past a hole.
- Routers export OpenTelemetry spans.
- vLLM and SGLang can split prefill from decoding.
- An engine's stream goes on at another engine if its own, or its bridge, dies, freezes or drains. Give vLLM 0.36 `--enable-prompt-token-ids`. With no other engine, such a stream now waits for one until its deadline.
- A Helm chart, with values for engines, tenants, Secrets, stores, the plug-in, a ServiceMonitor, an HTTPRoute and KEDA.
- `quillpath up --engines URL,URL` serves running engines, and `quillpath bridge --engines` serves many from a list or a DNS name. `status` and the live page name the setting that would gain most.
- `quillpath bridge --engine-selector` finds engines among Kubernetes pods, with no sidecar. Bridges with the same `--group` divide the engines, and take over a lost one's.
- The plug-in accepts vLLM 0.36, FP8 caches, latent attention, data parallelism and hybrid models. It loads prompts of any length beside the engine's steps, unless computing is quicker. Its staging memory falls to 4 GiB.
- Embeddings, reranking, `/detokenize` and `/infill` reach engines, and an engine that only embeds or ranks can join.
- `--max-wait-s` and `--allow-origin` on routers and `up`. A request for a WebSocket gets 426.
- `quillpath tenant` adds, rotates, removes, lists, checks and prunes tenants. `rotate` replaces a leaked key at once and keeps the cache, and `--end-requests` ends that key's streams.
- `quillpath store backup` and `quillpath store restore`, which verifies a backup of any release and puts all of it in place or none.
- `quillpath load` speaks HTTP/2 with `--http2`, retries refusals as the SDKs do with `--retry`, and takes the workers' `--decode-tokens-per-s` for tokens' ages and the ceiling.

### Faster

- A router with about 700 streams or more uses huge pages, and up to a quarter more memory for each. A busy stand-in's last token now waits for its batch.
- A router that is short of CPU tells an HTTP/2 gateway not to send the long bodies that it refuses.

### Fixed

- Tiny or empty pieces of requests' bodies no longer end an HTTP/2 connection and its other answers.
- In an overload, cached turns go first, cold prompts that cannot fit are refused at once, and weights hold more closely. A job on a slow stand-in races a second try, so a bad move cannot get it refused.
- An engine gets no more requests than its seats, which a bridge now finds for vLLM too. A running unstreamed answer is no longer refused in place of one that waits.
- Requests that have no other engine wait up to 9 s for a frozen one, where they got a 503 after 2 s.
- A slow engine is no longer called stalled or left idle between prompts, equal engines share light traffic, and slices end with an engine's blocks.
- A revoked key no longer goes on working because another entry has a mistake. `status`, the page and `quillpath_tenants_file_bad` report the file.
- An engine's answer goes on over a new link if the one between its bridge and its router breaks. In return, a dead bridge's requests end or move 0.3 s later, and a dead router's keep their seats for a second.
- Damaged or missing heads no longer hold up purges for ten minutes.
- A prompt that comes just as a store exits is read from the other stores, by stand-ins and by bridges.
- In Messages and Responses, a model keeps its reasoning for a whole turn, whatever is beside a tool's result, and client libraries send that reasoning back.
- A JSON format no longer keeps a model from calling tools, and a call's id no longer repeats within a conversation.
- Every refusal of images or of a long prompt has the words by which coding agents know it.
- No template cuts an answer that mentions `</think>`, or hides part of a tool's schema.
- A request that moves no longer reports its own first try as cached tokens, and one that ends early is charged in its model's tokens.
- A whole tool call is no longer reported as cut on a full vLLM, or before a stop sequence in SGLang's streams.

## 92908b1b

### Upgrading from 9bb35fe

The wire version is 9, so these nodes and older ones refuse each other. Start a second cluster and move the clients to it, or restart every node at once.

Tenants:

- To rotate a key and keep the tenant's cache, add the new key, wait until it works, and then remove the old one. Replacing all of a tenant's keys in one edit now starts an empty cache. On an engine that ignores salts, it also needs that engine's caches emptied and its bridge restarted under another `--name`.
- When all of a name's keys are replaced, the old cache is out of reach at once. It is deleted once every router has read the edit or was stopped with SIGTERM, and a router that was killed is waited for an hour. Use `purge` if the blocks must go sooner.
- Give a name's new holder keys that the name has never had. A revocation counts only if some router reads it.
- Caches from 674b11b, 4998ff3 and 9bb35fe go once to the keys that each name has at the first start. Keep the folders of the routers that were running, delete those of the others, and hand no name to someone else until the last old disk has joined. A tenant that has `keys = []` then keeps its cache only if a router's folder remembers its keys.
- Releases 4998ff3 and 9bb35fe refuse the folder of a router that has run this release with a tenants file. To go back, use new folders for routers and stores, and empty the engines' caches.
- `purge` now also exits with 1 if another router is silent, if no worker or store has confirmed, or if an engine that ignores salts serves the tenant. `POST /purge` lists those under `pending`. It refuses an empty name, and a name or key with stray white space.
- A tenants file that has no tenants now refuses every key. Write a new file and rename it over the old one, and no key is refused during an edit.
- A command's `--dir` works only while that folder's `up` is running. `up` refuses a folder that holds data under another `--advertise` or `--name-prefix`: delete the folders that it names.
- After a change of the cluster secret, routers take models' definitions from the workers again.
- A stream that an earlier release began cannot be resumed.

Models' names:

- A stand-in's definition now includes its tokeniser. After changing `--tokenizer` on routers that no plain `up` with workers starts, run `quillpath redefine --like WORKER --admin ROUTER` at one that has the new one.
- A name that the cluster has served no longer falls to an alias's pattern. To send a retired model's clients elsewhere, add a `--model-alias` that spells its name out. It applies 15 minutes after the model's last worker was stopped.
- A bridge offers only one of the models that llama.cpp or another server lists. Start a bridge with `--model` for each of the others.
- In a new cluster whose routers all have `--join`, every listed router must be up before the first model is served.
- `/v1/models` lists models in order of name, and no longer in the order in which their workers joined.
- If several versions of a model have `--session-percent`, some sessions may change version once, at the upgrade.
- A name belongs to the model that listed it first, even if it is a later worker's `--model`. `status` names that worker.
- A restarted router that had workers is not ready until one has linked, for up to 7 s.

Clients:

- Give routers the model's folder as `--tokenizer` if clients call `/tokenize` for a real engine. Without it that call now gets 400, where it gave another vocabulary's ids.
- Run engines in UTC if their model's template prints the date. Routers now render the start of the day in UTC, so an engine in another zone has other keys for part of each day. Event ids of such stand-in streams gain four digits, and a stream that began before the upgrade must be sent afresh.
- On real engines, only requests with Codex's `client_metadata` or `originator` header may offer a web search or a grammar for `apply_patch` or `exec`. Other clients must leave those out, and `safeguards` too.
- On vLLM, a Messages or Responses request that continues an answer of gpt-oss gets a 400. That engine began another answer in its place.
- A request must not list two different tools under one name, and `count_tokens` refuses images.
- A converted request that forces a tool gets a 400 if only llama.cpp could serve it and its template has no calls. So does `thinking_token_budget: 0` on SGLang and llama.cpp, which ignored it.
- A client that shuts down only its sending half now gets its answer. To cancel a request, close the connection.
- An unstreamed Messages or Responses answer that has a call and reaches `max_tokens` or the model's window now ends as cut, even if the call's JSON is whole.
- A draining router sends an HTTP/2 connection its `GOAWAY` when its answers have ended or at its next request, and no longer at once. A Python client whose connection is never idle can keep it for a tenth of `--drain-s` longer.
- On llama.cpp, the stop strings of a Messages or Responses request now end only an answer's text, and not its reasoning or a call's arguments.
- Without `--tokenizer`, a Messages or Responses request now gets a 400 if the engine's template would leave out a text, a call or the tools. Give routers the model's folder, and they fit most such requests to the template.

Limits and the request log:

- With limits or a request log, a batch of prompts or an `n` or `n_cmpl` above 1 gets a 400 for a model that has a llama.cpp engine, which counts only one of the answers. Send a request for each.
- A secret that has fewer than 16 bytes after its byte-order mark is refused. Replace it.
- A router that is draining answers `/ready` with 503, and `status` exits with 1 if it asks that router.

Stores:

- Releases up to 4998ff3 refuse any store folder that this release has opened, so keep a copy if you may go back. A store of 9bb35fe opens it unless it holds `blocks-v4`.
- `up` starts every store that has data in its folder, whatever `--stores` says. To have fewer, delete the last ones' folders.
- Each write takes 25 bytes more on disk.
- New block files can be read only by the store's user. Run backups as that user or as root.
- A store that stops now waits for one that has stalled, for up to `--handover-s`. Give your supervisor 12 s more than the flag.
- Copies of engines' blocks take only a store's free room, and no longer a tenth beyond its size.
- A stand-in worker whose block secret is not its model's most common one uses no store. In a tie none does.
- A node with `--cluster-tls-cert` refuses to start unless its own `--cluster-tls-ca` accepts that certificate for the name `quillpath`. When you change authorities, list both in that file.
- A store's folder gains four small files: `next-segment`, `last-purge`, `appending` and `loose-files`. Back them up with the rest.
- The cluster is now degraded while a worker or bridge cannot dial a store's `--advertise` address. Correct the address or the firewall that `status` names.
- After a change of the block secret, a stored prompt that is met again takes twice its room until it is evicted.

Bridges and engines:

- Upgrade the vLLM plug-in together with its bridge. A new bridge declines the plug-in of 9bb35fe, and its engine then serves as before but moves no blocks. Engines' blocks that are already in stores are not used again, since some may be wrong.
- An engine with a cache behind it (another KV connector of vLLM's, such as LMCache or CPU offloading, or a storage backend of SGLang's) now serves one tenant. If that cache honours `cache_salt`, give its bridge `--trust-engine-cache`.
- An engine that has served several tenants, and then fails its trial, serves nobody until it passes again or its bridge is restarted. Restarting the engine alone is enough only if it has always said that no cache lies behind it, and failed a health check while it was away.
- llama.cpp always serves one tenant. Name it with the bridge's `--tenant`.
- `--bind-events` listens only on loopback. For an engine on another host, have the engine listen and leave the flag out.
- Requests with `lora`, `lora_path`, `input_ids`, `prompt_embeds`, `session_params` or a logit processor get a 400, unless the field is null or empty. Name an adapter as the `model`.
- The plug-in no longer moves the blocks of adapters, or of engines with development mode, priority scheduling, `--trust-remote-code`, a worker extension, a second connector, `--enable-lora` on a CPU, or weights that it cannot hash. `--weights-version` no longer overrides that.
- An engine sees a client's `x-request-id` with a dash and 16 digits after it.
- A bridge's `/ready` and `quillpath_bridge_engine_up` now fail while its engine takes no step for 3 s, even in a long prompt. Do not restart an engine on either alone.
- On an SGLang that takes adapters, a `--model` that it does not list is now asked for as an adapter, and no longer renames its model. Use SGLang's `--served-model-name` for that.
- An engine with `--weights-version` serves nobody if a cache behind it may ignore salts. Give each version a cache of its own, and its bridges `--trust-engine-cache`.

Secrets:

- Give stores what `quillpath store-secret --cluster-secret-file FILE` prints, as their `--cluster-secret-file`. Their blocks stay valid. A store with the whole secret still works and warns, since whoever controls it could join as a worker. `up` does this itself, and writes `store.secret` in its folder.
- The Kubernetes manifest's stores now mount the secret `quillpath-stores`. Create it before you apply the manifest.

Tools:

- Do not start an earlier release with an `argv` from this release's `cluster.json`, which has a new flag.
- `load --cluster` takes a folder only while its `up` is running. For a cluster on another host, name the copy of its `cluster.json`.

### Fixed

The README lists what is still open.

Tenants:

- A name's next holder no longer gets the last one's cache when no router saw the edit, every router's folder is lost or clocks disagree. Nor does a key whose revocation a running router has read, or a new holder that lets the old key in for a while.
- A tenant that is deleted as every router loses its folder is erased.
- After an upgrade without a tenants file, a later tenant named `default` no longer gets the cache of clients without keys.
- A purged or removed tenant's blocks in an engine stay out of reach after a full restart with empty folders.
- A revoked key stops working within half a second also if it was the last tenant's, while the file keeps changing, and at a router that wakes from a pause.
- `purge` takes a key as well as a name, and writes neither to the ledger.
- A purge that succeeds has been confirmed by every router, is undone by no clock, and overwrites bridges' staging memory.
- `purge --dir` cannot reach another cluster, and `up` refuses a folder with data under other node names, which a purge would miss.
- On an engine that ignores salts, a purge fails and says why, and does not lock the tenant out. Salted requests go to engines that can take them.
- A router whose tenants file lags, one that missed a rotation, a store that was written under another cluster secret, and a short absence from the file no longer erase a live tenant's cache.
- An old purge that a late store brings cuts no stream, and a stream can be resumed after a purge.
- A router keeps its default folder when the cluster secret changes.
- The ledger has entries only for tenants that have sent a request or been removed, and forgets old ones. Deleting very many idle tenants at once adds none, and holds up no other tenant.
- `up` does not replace a link to a secret that is not mounted yet.
- A store that missed a purge erases the blocks also if the cluster secret has changed meanwhile.
- A request that waits at a router which has missed a hand-over or a purge gets 503, and not the old cache. After an edit of its keys, a tenant waits one round trip to the workers.
- An engine that ignores salts stays barred to its tenant's next holder when its bridge restarts.
- A worker or bridge that has hundreds of tenants in its queue catches up after a stall.
- Nodes link with a ledger of millions of tenants, and send each other only the parts that differ.
- Stores erase blocks that were converted from 674b11b once every tenant that inherited a cache has been purged.
- A router with a very large tenants file no longer stalls for seconds just after its start. An edit of it revokes keys within half a second, and holds up only the tenants that it changes.
- A store or router writes its ledger again if a restore replaces it with an older one.

Models' names:

- One router's lost link no longer gives a shared name to another model, and a later worker no longer takes an engine's other name. A name passes to a successor even if the dead engine's bridge still runs.
- A restarted router no longer withdraws an adapter or a window that some engine still has, or gives a distant version's sessions to other weights.
- Ending one canary no longer moves the sessions of another, or of the next. A router's stall no longer refuses the sessions of a version that has died.
- Chats without `max_tokens` go to the largest window, and use smaller engines only while the larger are full or down. An image counts towards the window. A salted request is matched only with engines that honour salts, and gets 503 while those restart. A prompt that fits no known window goes to an engine that tells none.
- A folder that an earlier release ran alone no longer redefines the cluster that it joins.
- While a router or a bridge restarts, a request is no longer answered by an alias's target, by the base model in place of an adapter, or by another version of the weights. It gets a 503 in place of a 404, a 403 or a small engine's 400.
- A bridge offers every adapter, and not only the first 256. `--model ADAPTER` reaches that adapter on SGLang. A server's other models are no longer taken for aliases.
- A request goes to an engine that has room for its `max_tokens` as well as its prompt.
- A session keeps its version through a slow step, a pause, a repeated trial or a reset link, and leaves a silent one 2.5 s before its request's deadline. The loss of one version no longer moves the sessions of the others, and an adapter that only one version has is served to every session.
- A router with `--join` no longer takes a misconfigured worker's definition while its cluster is out of reach, and it joins every address of a DNS name.
- A folder that once ran alone no longer redefines the cluster that it joins, and an `up` that fails redefines nothing.
- A router with another tokeniser refuses a stand-in's text, and `status` names it.
- `redefine` lets accepted streams finish.
- A restarted router remembers a model whose workers are down. A model that was stopped no longer makes `model` required. `/health` gives 503 when every engine is dead.
- A name that two models' engines list means the same on every router, and passes to the model that stays.
- A wrong wall clock no longer decides between two definitions that were made apart.
- Two workers with one name and address no longer replace each other without end.
- `/explain` on workers and stores answers for the model that is asked about.
- A restarted router no longer keeps a share, a window or an adapter that its engines have come back without.
- SGLang's base model no longer answers for an adapter that is yet to be loaded.
- Requests no longer get 503 just after `redefine`, at a restarted router whose workers are distant, or in the moment when their version falls silent. A router that wakes from a pause no longer sends chats without a limit to a smaller window.

Clients:

- Large requests and responses wait their turn for a link, and no longer close it and cut other tenants' streams. A converted request that is too large for a link gets 413.
- Tenants share a busy link equally, and no message waits there for ever. A request that a slow link will not carry in time goes to another engine.
- One client, with a key or without, can no longer turn other tenants' HTTP/2 refusals into resets.
- A false `Last-Event-ID` no longer has a whole prompt tokenised on a router's I/O threads.
- A pause of a client or a router no longer ends an engine's stream, and a job that is dropped as unread is cancelled at once.
- No chat overflows a router's stack or holds its I/O threads through a template, and a remembered prompt no longer aborts it.
- Converted requests reach the model unchanged or get a 400: tools whose names collide, long numbers and cut emoji in past calls, prefills, texts that a template drops, an empty last turn, and rules that only Codex is spared.
- Clients no longer get a call that the model never made, a cut call as a finished one, or SGLang's "NaN happened" as a complete answer.
- llama.cpp now obeys a named tool, `json_object` and the effort, and does not repeat a prefill.
- A template that prints the date renders alike at every router, and its streams resume across midnight.
- A router takes its own Responses output back, and fits text after a tool's result to Mistral's templates.
- Draining bridges and routers deliver the ends of their last answers, and a drain no longer breaks the streams of Python's SDKs over HTTP/2.
- HTTP/2 refusals keep their retry signal, a router's own pause resets no stream, and a disconnect is noticed behind unread bytes.
- Silent connections no longer keep nodes out, and TLS links form across 0.8 s.
- A converted request is written for the kind of engine that gets it, also if a model has several kinds or a bridge is starting.
- A forced call that llama.cpp's template cannot make, and a thinking budget of zero that an engine would ignore, are refused in place of being answered as if they were not there.
- A client that shuts down its sending half gets its response, and `Expect: 100-continue` is answered over HTTP/2.
- A router with a small `--request-mib` charges a body for what its own text needs, and so serves and counts long plain prompts.
- On llama.cpp, an answer that ends at a stop sequence says so and names it. A call that runs out at a smaller engine's window no longer looks whole.
- Without `--tokenizer`, the bridge has its engine render a converted chat, and refuses one that the template would cut.
- A prompt that SGLang cuts under `--allow-auto-truncate` gets a 400.
- In Messages and Responses, a call that a stop sequence has cut no longer looks finished, nor on vLLM does one that a stop token has cut. In SGLang's streams, a whole call that a stop sequence follows may look cut too.
- An unstreamed call that vLLM has cut ends with `length`, also in a beam search, and one that it has aborted is asked for again.
- Streamed Messages wrap arguments that are no JSON object, or end with an error if those have begun to be sent. Their thinking ends with a `signature_delta`.
- Turning thinking off no longer gives a model's reasoning as its answer, and `thinking` works with Mistral's own tokeniser. An answer that continues a text is text, and a streamed call's arguments end with their object.
- A schema that a template prints in part, or without constraints such as `pattern`, is added to its tool's description, also without `--tokenizer`, and templates that read only lists of parts work on SGLang.
- A cut stream is not charged for the event that gives its role, and a request whose key moves during its upload is logged for the tenant that it is served as.
- Results that come back in another order than their calls reach the model in the right one.
- An answer or call that quotes `</think>` or Gemma's `<|channel>`, even at its start or after reasoning in its text, is kept whole in later prompts, or gets a 400 if the engine's template cuts it and the router has no `--tokenizer`. Tools that a template prints only at times get a 400 too.
- A forced tool is no longer deferred, a namespace's description goes with a tool that is shown, and an effort switches thinking on templates that have only a switch.
- llama.cpp gets references to tools written out and no empty stop sequence, and does not repeat a prefill's reasoning. `skip_special_tokens: false` gets a 400 there.
- A purge no longer puts an error after the end of an engine's stream.
- A router frees the memory that it took to tokenise a long word.
- Cancelled streams are charged for escaped arguments, with `echo: 0`, and for text without spaces.

Limits and the request log:

- A tenant with a limit is answered or refused in time, however slow the links between routers are.
- A router's pause or restart, two deaths at once, or a step of the clock no longer gives tenants a second minute, and a rolling restart no longer locks them out.
- An answer's line is in the request log before its last byte is sent. A clean stop loses no line, a full disk tears none, a failed stream's line has a cause, and what a dead stand-in had computed is counted.
- Resuming a Responses stream, batches on llama.cpp and a request's `stream_interval` no longer escape limits and the log.
- A draining router shows as draining, and workers that stop cleanly are not called lost.
- Requests whose clients time out count against health and in saturation. A tenant's own flood is not called a loss of cache, and routers find each other at once after a pause.
- A file's first limit holds over all routers at once, a reset link leaves no request open, and a sudden round trip of up to 0.8 s between routers lets no tenant past its limit. A paused arbiter now costs its tenants 1.25 s, in place of 0.5 s.
- An engine's errors are logged with their cause, and are not charged as output.
- Unstreamed requests that time out count against health, and time-outs are judged by the workers' own pace.
- Waits that `max_wait_s` allows do not count as late.
- The prompt box names a slip in JSON and keeps pasted CRLF. The load report draws no waits through an outage, and says when no rate was sustained.
- A request that has ended, or its unused estimate, no longer gets the tenant's next one refused at another router.
- The log counts what a dead bridge had sent its engine. Answers that `max_tokens` cut short no longer lower a tenant's estimate.
- A line that a kill tore no longer spoils the request log's next.
- A cancelled engine stream is charged and logged for the tokens in its text, and no longer for its events. Without `--tokenizer`, words are counted.

Stores:

- A store no longer loses blocks to a file that is briefly away or half restored, to an older duplicate after a repair, kill or power cut, or to passing read errors, in a conversion too.
- A disk that others fill, or a smaller default size, costs only as many blocks as are written.
- A store goes on writing after hundreds of starts, during cleaning, beside unreadable records, and when its own engines' blocks use up the disk or its inodes.
- A store that leaves uses any other with room, waits out a stall, gets its whole `--handover-s` under `up`, and logs how many blocks were left. The receiver confirms only what is really on disk, even after a kill or a failed sync.
- A purge overwrites segments that it empties and records whose heads are damaged, and gets past a segment that was deleted.
- A store leaves an operator's copies in its folder alone, waits for a folder that it cannot read yet, and keeps to its size after repairs and rolling restarts. `up` restarts when `stores` is a symbolic link, and syncs its new secrets and folders.
- A worker with another block secret no longer writes over stored blocks, even if it is alone or in the majority.
- Writes, saves and purges that ended long ago no longer spoil the return of a segment or of `blocks-v3` during a restore, and a purge waits for files that are away and erases them when they return.
- After a restart, a store no longer claims engines' blocks whose files are missing.
- An engine's block that a short disk refuses evicts nothing.
- An engine's block that is evicted as it arrives, or that arrives while its store stops, no longer costs other blocks their files.
- `up` measures the disk that each store's folder leads to.
- Engines with different layouts or block secrets no longer delete each other's stored blocks, and a router's restart no longer lets an outvoted worker use the stores.
- A node whose certificate its own authority did not sign refuses to start.
- One tenant's short writes no longer take another's share of a store, and floods leave a quiet tenant its share of workers and stores.
- A store's secret no longer admits a worker or a router.
- A full store evicts a leaving store's copies before its own blocks, and a copy that a worker uses becomes its own.
- Records that another program overwrites lose their credit within seconds, and return if the file is restored.
- A store that does not answer workers or bridges at its address, or that holds up purges, makes the cluster degraded, and `status` names it.
- A worker that has just started stops using a store that leaves.
- A store whose disk hangs still tells bridges what it holds.
- A purge waits for a store that is handing its blocks over, and erases records that were copied back under a running store.
- A purge during a restore no longer zeroes other tenants' blocks, or misses purged records and engines' files that were copied back. Nor does a start in the middle of a restore erase engines' files. New blocks carry their tenant beside their bytes. While heads that an earlier release wrote are missing, a new purge is confirmed only once the folder has been left alone for ten minutes.

Waits and refusals:

- An unstreamed answer that loses its link no longer holds back itself and its whole router, and a moved stream no longer shuts its router's door while it is recomputed.
- A crowd on one long prompt no longer freezes workers, and a long hot prompt spreads to idle workers.
- A slow peer is given up after 3 s for the store, and those seconds are paid once where prompts branch. Following a peer's compute no longer counts as waiting.
- An accepted answer is no longer turned away by the workers that hold its prompt, or left behind a batch job. A batch job no longer keeps the priority of a stream that shared one block with it.
- A long order's way to a distant worker is no longer taken for silence.
- Requests are no longer refused beside an idle worker when their holders are full, or when a moved prompt overtakes them.
- One router's trouble no longer makes others shed a burst, or keeps them from shedding. A router that is cut off while it sheds answers 503.
- A tenant with a long `max_wait_s` no longer gets a quiet one refused, with one large burst or with a backlog that has aged at a worker.
- Moved streams that share a prompt are no longer cut by a full worker that has that prompt pinned already, or because a larger one came first.
- Slow links between routers cost a request at most 1.2 s in all.
- Answers can be decoded more slowly than one token in 9.3 s, and a stream that nearly fills its worker can be resumed.
- A long prompt that waits for memory is no longer passed for ever by small ones, from any router. With no other worker, a heavy tenant's small requests wait up to 4.5 s for it.
- A job moves to an idle worker in place of being refused: behind one session's turns or a long prompt, after 4 s behind its own class, and on a worker that stalls for a second at a time, is starved while it copies, or is a little slow for a long answer.
- A long prompt no longer goes from one slow worker to the next until it is refused, and a job that is nearly done leaves a worker that stutters.
- Streams outlast a cut of 7 to 8 s between a router and its workers, and requests are served again within about a second of its end. For engines' streams that needs Linux 6.15.
- Beside a flood, a quiet tenant's few long prompts are shed, or passed until their deadlines, less often.
- A flood is shed even while another tenant has many streams open, and a stream that meets several starved workers goes back to one that holds its prompt.
- A router that stalls again just after a long pause keeps its stand-ins' streams, and the engines' streams that had ended.
- A backlog of batch work no longer gets an interactive burst shed, and a router with few workers sheds after 0.25 s and not up to 0.75 s.
- A router that stalls now and then still leaves a frozen worker. After a long pause it keeps the requests that were being served meanwhile.
- After a router's pause, a request counts as having waited only for as long as it lay in its socket, or over HTTP/2 since its connection was last quiet.
- A stream is no longer cut by a move from a worker that stalls. It stays, and is slow, if every other worker stalls too, or if its prompt has over 110,000 tokens and is nowhere else.
- A worker's pause no longer cuts streams that it could finish. It goes on with them if it wakes before another has resumed them.
- A job leaves a worker whose pauses are seconds apart, and one that is sure to be late moves even over a link with jitter.

Bridges and engines:

- An engine that ignores salts no longer passes its trial by being busy, by having a slow or coarse second cache, or by being restarted behind a held port.
- An engine that is found to leak after it has passed serves no tenant, and no later holder of a name, from another's prompts, whatever pauses or restarts came between.
- A passing error no longer decides an engine's trial, an engine that does not tell its window is tried within it, and requests wait while an engine is tried again after a pause.
- A request that waits at a held port while its engine is replaced by one that ignores salts no longer leaks to that engine's one tenant.
- A batch of events over 32 MiB no longer ends an engine's credit.
- A connector's events no longer tell the tenant `default` what another tenant has cached.
- No id of a picture reaches an engine, and a field that would change the answer is refused instead of dropped.
- The plug-in no longer shares blocks between engines whose adapters or weights differ, or blocks that were never computed.
- A bridge no longer logs the prompt that an engine's error quotes, and bad bytes on its events port no longer abort it.
- Two requests with one `x-request-id` no longer collide in vLLM, and a killed engine's scheduler no longer keeps the plug-in's socket.
- Streams keep `system_fingerprint` and `timings`. A bridge lets llama.cpp sleep, stays out beside an embedding engine, and needs a third of the memory for SGLang's pages of one token.
- A request that returns to an engine is not reported or charged as having hit the blocks of its own first try.
- A node keeps its link to a paused router, and so engines' streams, for at least 11 s.
- A slow step, such as a kernel's first compile, no longer cuts an engine's streams. They are kept for 90 s while its health check answers.
- A request with no token whose engine stalls asks one other engine too, keeps both attempts open, and takes the first answer. One that came after the stall had begun may ask more, and one that may have caused it leaves the last sound engine to others for as long as it can.
- An engine that takes no step for 2 s loses its credit and its work in flight, whatever it was computing. That includes one hung rank of SGLang.
- A dead engine's work is no longer listed again by a late message.
- A lone unstreamed request no longer waits past ten seconds in a hung or full engine that has gauges or events. None is dropped when its bridge pauses.
- Engines' streams are read with any line ends and fields. One that fails before its first token goes to another engine, and keep-alives pass during a prompt of over 10 s.
- After an engine's 503 or abort every other engine with room is asked, with at least four tries in all, and the client then gets the engine's reason. After a 500, another engine is asked before another rank.
- An idle fleet no longer refuses long prompts or videos, and slow grammars no longer hold up others at an idle engine.
- Evicted blocks lose their credit after vLLM's offloading events and SGLang's repeated announcements.
- Requests with `n` or a batch of prompts no longer take the seats that are kept for quiet tenants.
- An engine that returns with more ranks serves every tenant. Restart its bridge to use the new ranks.
- Two versions of the weights no longer share a cache behind their engines that ignores salts.
- A full engine that falls silent for a moment no longer gives its tenants 403.
- A bridge that starts early no longer misses some of SGLang's ranks.
- An unstreamed answer that an engine is decoding is no longer refused because another request, or another client of the engine, is waiting.
- Most unstreamed requests that wait inside an engine are refused or moved within ten seconds: behind a slow prompt, in a hung engine with events, and in one that has no gauges or has clients of its own. The bridge sends the last two a probe of one token each second while they may have a queue.
- A request that all engines turn down with 503 pauses and asks again before it gives up.
- Requests that wait for their grammars no longer make an engine seem full, and a long prompt whose slices wait behind another's moves to an idle engine.
- Requests with `prompt_logprobs`, or with `echo` and log probabilities, are routed as cold prompts, and no longer pile up at one engine.
- The blocks after one that an engine stores again are credited again, a prompt that `truncate_prompt_tokens` cuts earns no credit, and an idle engine without events loses its credit when it is emptied.
- Without `--engine-seats`, a vLLM that serves several tenants keeps a seat for quiet ones when streams first fill it.
- A small prompt is answered or refused within ten seconds when an engine and its bridge are starved of CPU, and asks another engine meanwhile.
- An engine that has recovered from a hang no longer loses its long unstreamed answers.
- A sudden rise in the network's delay no longer sheds a light load, and a flood's backlog is no longer shed as a second overload.
- An engine's credit ends within five seconds even if its replay socket fails just after a slow step.
- An unstreamed answer that is being decoded is no longer refused because it had waited long, even if its router and bridge pause together, or shed when an overload comes to light.

Tools:

- A node that is restarted by its `argv` keeps what `up`'s variables and relative paths had set, such as its request log and TLS.
- A log that nobody reads no longer stops a node.
- `load` fails a stream that goes on after its end or sends only comments, and calls sessions sustained only after 300 s.
- A node that is restarted by its `argv` ends with its `up`.
- `load` says what it waits for, reports when it is interrupted, and puts workers back to their own speed. It no longer follows a dead `up`'s folder to another cluster.
- The fault check raises fewer false alarms about tenants, and judges a stream that is given up early from its last token.
- A node that was restarted by its `argv` ends with a killed `up` even while it is paused. It keeps a small second process for that.
- The page and `status` no longer call one tenant's flood of repeating documents lost cache when other tenants are busy.

## 9bb35fe

### Upgrading from 4998ff3

Every cluster:

- The wire version is 7, so these nodes and older ones refuse each other. Start a second cluster and move the
  clients to it, or restart every node at once. Tenants files and routers' folders need no change.
- A stopping router waits up to 300 s for open answers, instead of 25 s. Raise its pod's
  `terminationGracePeriodSeconds` to 320, or give it `--drain-s 25`.
- A request that the fleet cannot begin at once waits at the router for up to 9.3 s, where it used to get a quick 429.
  Clients that relied on that to try elsewhere need a timeout of their own. Refusals are quick again once an overload has lasted for 2 s.
- Weights count only between tenants whose requests are queueing. Give a tenant `priority = "batch"` to put it behind others at all times.
- A deleted tenant's cache is erased after 7.5 s, and not at once. Run `quillpath purge` where that matters.
- In the request log, `prompt_tokens.computed` counts all the work that was done for a request, so the sources may add up to more or less than the prompt.
- The default of `--memo-mib` is at most 1,280, instead of 1,900. Set the flag if your routers see more than about 35,000 repositories.
- Load `deploy/alerts.yml` again, so that it covers the blocks of real engines.
- With 960 workers and eight routers, each router indexes only a part of fast memory, so `quillpath_index_fast_blocks` and
  `index.worker_blocks` in `/status` count only that part. To keep the whole index in each, raise `--partition-from-workers`.

Clients of the Messages and Responses APIs:

- A field, block or tool that cannot reach the model gets a 400, where it used to be dropped. Take out what the error names.
- On real engines, a custom tool's grammar and a web search get a 400 too, unless they are Codex's own. On SGLang and llama.cpp, so do a thinking
  budget and any field of vLLM's that the engine lacks. Take those out, or ask for `adaptive` thinking.
- If the last message of a Messages request is the assistant's, the model continues it.
- Requests with `developer` messages, failed tools, namespaces or references to tools are rendered differently, and miss the cache once.

Stores:

- Stop 4998ff3's stores together, or with `--handover-s 0`. Stopped one at a time, they evict each other's blocks.
- A purge no longer erases blocks that were converted from 674b11b and name no tenant, since most are other tenants'.
  If a purge must erase them, run stores with `--purge-unowned`.
- A store that leaves evicts nothing from the others. Before you remove one from a full cluster, add its replacement.
- Once a store has held a real engine's blocks, earlier releases refuse its folder. Keep a copy if you may go back.
- A store's default size may take half of the memory, instead of a quarter.

Bridges:

- If engines run with a `--chat-template`, put it in the routers' `--tokenizer` folder. Otherwise routers write out as text any tools and calls
  that the folder's template does not print.
- A bridge adds an engine's data-parallel rank to its event ports on every node, and names workers by that rank. If you
  gave a bridge ports that already had the rank added, give it those of `--kv-events-config`.
- `max_model_len` is null for an engine that does not tell its window, instead of 262,144.
- An engine that serves several tenants keeps a thirteenth of its seats for quiet ones. For vLLM, give the bridge `--engine-seats` with the
  value of `--max-num-seqs`, or that begins only after the seats have filled once.

### Added

- A plug-in for vLLM saves its blocks to the store, and loads them, verified, from there or from another engine.
  Bridges take `--engine-socket` and `--block-secret-file` for it, and notice of a turn then fetches ahead for engines too. It covers adapters and tensor parallelism. It has not run on a GPU.
- Stores hold real engines' blocks, and `--store-bytes` gives their size as disk.
- `--model-alias` gives models other names at routers, such as `'claude-*=coder'` for Claude Code's subagents.
- A tenant's `max_wait_s` lets its requests queue for up to 600 s, rather than be refused after 10 s.
- The routers of a large fleet divide the index between them. One that has just started or fallen behind asks the others, and so keeps its hits.
- `quillpath_requests_held` counts the requests that are waiting at a router.
- `quillpath load` plots failures in its report. It takes a `--duration` for each step, and `--start-times` and `--spare-url` help to run many generators.
- `bench/run kv` measures the store's speed beside LMCache and Mooncake, and `bench/run goodput` has batching engines that share a store.

### Faster

- At moderate load a router takes about an eighth less CPU for a request of token ids, and long streams no longer delay other tenants.
- With AVX-512, workers verify blocks three times as fast. Stored blocks are unchanged.
- A hot prefix is sustained closer to the ceiling.
- A large fleet's workers report half as often while they have time to spare, and a step from idle no longer floods routers with reports or a slow network with snapshots.

### Fixed

Waits and refusals:

- A frozen worker, a pause, a step from idle, delay or jitter seldom gets requests refused while the fleet has room.
- A router that is cut off answers 503, and one that was paused for under a second keeps the ten seconds.
- Routers tell each other which tenants cause an overload, and notice a mild one, so that waits return to normal sooner after a shortage.
- A router that is short of CPU queues new requests before it reads them, so that they no longer hold up the answers in progress.
- Two long prompts no longer shut hits out of an engine that has a prefill threshold.
- A slow store no longer delays requests that need nothing from it.
- A stream with `stop` strings gets its 200 only once its first token can be sent.
- Requests that have lost their worker go ahead of new requests, and avoid workers that may be frozen too.
- A quiet tenant is better protected from several busy ones, on real engines too.
- `Retry-After` is at most 60 s, past which Claude Code gives up.

Tenants:

- A name's new holder no longer shares a cache with a former one through a router whose tenants file lags, or after a brief removal.
- Rewriting the tenants file slowly no longer deletes tenants, and a tenant that was put back keeps its cache when its keys change.
- Limits and the request log count what was computed for requests that were cancelled, moved to another worker or cut off by a drain.
- Limits outlast a router's restart, and a request log whose writes hang is reported within a second or two.

Stores:

- Stores lose no blocks to a rolling restart, another tenant's purge, a full disk, an error in opening or writing their files,
  or a default size that has shrunk.
- Idle tenants no longer keep an active one out of a store, and a store of the default size fits in memory with short prompts.
- A stand-in worker that restores a context computes only what a real model could: onwards from the prefix that it holds, and the new tail.

The client API:

- Converted requests no longer lose instructions on SGLang, documents, rules about tools, a prefilled answer or a request
  for thinking. Efforts, images in results and references to tools are fitted to the model's template.
- If a chat template would drop part of a converted request, as Mistral 7B's does the system prompt, that part is passed in another form or refused.
  Llama 3's templates take a history with parallel calls.
- An answer that an engine broke off is never reported as complete, and tool calls that share an index stay separate.
- A Responses call that was cut short keeps its arguments in the history.
- Notice of a turn is acted on even if its client disconnects at once.
- Compressed bodies stay within a tenant's share of a router's CPU, and a flood no longer takes a router past `--request-mib`.
- Cancelling HTTP/2 requests no longer ends the others on their connection, and idle connections no longer keep a burst's memory.

Engines:

- A request that crashes its engine reaches two at most, and an engine's death is not reported as overload.
- Bridges no longer slice cold prompts for engines that let hits pass, or mistake reads from the engines' shared store for computing.
- Requests with the same opening no longer gather on one llama.cpp engine, an idle bridge no longer displaces its sessions, and
  `/v1/models` gives its window.
- Data-parallel ranks on a second node keep their credit, and a hybrid model loses credit when its windows are evicted.
- Routers count the tokens of requests with tools as SGLang 0.5.23 and llama.cpp do, and `status` shows no requests on a dead engine.
- The engines' manifest takes tools and leaves ports for ranks, and the coding agents' settings name the window.

The live page and `quillpath status`:

- `/explain` and the prompt box take Messages and Responses bodies, and a key in place of a tenant's name.
- Tenants' figures cover exactly the last 10 s or minute. The page plots the hit rate and fits a phone, and both show the requests held at routers' doors.
- A restarted router learns of lost nodes from the others, a store's crash explains misses after it is back, and refusals that follow a loss of cache name that loss.

## 4998ff3

### Upgrading from 674b11b

Every cluster:

- The wire version is 6, so these nodes and older ones refuse each other. Start a second cluster and move the
  clients to it, or restart every node at once. Tenants files and secrets need no change.
- Routers keep a small folder, `--data`, by default under `~/.local/state/quillpath`. Give containers a writable one.
  A new router with `--join` serves no new model until it has reached one of those routers.
- To replace all of a model's workers with another profile, run `quillpath redefine --like WORKER`. An `up` that
  starts routers and workers together does that itself.
- Without `--tenants`, a router answers only at `localhost` or an IP address, and not to web pages of other sites.
  To reach it by another name, give it a tenants file.
- `--request-mib` now covers all of a request's memory and not only its body, so multiply a value that you set by three.
  Its default, and those of the memo, the index and the connections, follow the cgroup's limits.
- On stand-ins, chats with a tool's `strict` flag, empty text parts or Claude Code's billing line come to other
  tokens, as they do in vLLM. They get other answers, and miss the cache once.
- Routers dial each other's `--listen` ports, so open those between them. They no longer tie their threads to cores; use a cpuset for that.
- Load `deploy/alerts.yml` and `deploy/grafana.json` again. Tenants' series go to a router's 75 heaviest tenants and the 25 that it refuses most.
- `quillpath status` has a new layout and exits with 1 in an outage. `--json` keeps its fields.
- `quillpath load` calls a rate sustained only if it could ask the workers (`--cluster` or `--worker-admin`), or a trace starts cold.
  `--merge` does not read older versions' records.
- Part of a slow read from the store is now computed or relayed, and shows as `computed` or `peer` in `x-quillpath-tokens`.

Stores:

- A store converts `blocks-v1.sqlite` at its first start. That needs as much free disk as the file, and about a second for
  two million blocks. Older versions refuse a converted folder.
- Stores dial each other, so open their link ports between them.
- `up`'s store is by default 32 times fast memory instead of 4, within half the free disk and a quarter of the memory.
  `quillpath store` takes what fits in those two. Give `--store-blocks` to keep the old size.
- The first purge of any tenant also deletes every converted block that has not been used since, because stores cannot
  tell whose those are.

Bridges:

- An engine must report its hits to serve more than one tenant (vLLM's `--enable-prompt-tokens-details` or SGLang's
  `--enable-cache-report`, as in the documented commands). Otherwise it serves only `--tenant NAME`.
- A client's `priority`, `input_ids`, `lora_path` and similar fields no longer reach an engine. Name an adapter as the `model`.
- A drain lasts up to `--drain-s`, which is 300 s instead of 25 s. Raise your supervisor's grace period, or set the flag.
- The log line `cache routing is not working` is now `cache credit is not exact`.

### Added

- Anthropic's Messages API and OpenAI's Responses API, so Claude Code and Codex connect directly.
- HTTP/2, and request bodies in gzip, deflate or zstd.
- Tenants have weights, priorities, and limits that hold across all routers. `--request-log` meters requests.
- `quillpath purge NAME` deletes one tenant from fast memory, memos and disks, also on nodes that were down.
- A client can give notice of a turn, so that its context is fetched beforehand.
- `quillpath load` has a workload of agents' sessions, searches over their number, and reports waits by prompt size.
- Bridges serve engines' aliases, LoRA adapters, context windows and data-parallel ranks. `--weights-version` and
  `--session-percent` roll out new weights. Engines without events, such as llama.cpp, can join.
- Engines get whatever they would serve: images, unknown parts, `n` above 1, batches of prompts, and models with no chat
  template or `tokenizer.json`. Such sessions stay on their engine.
- The live page and `quillpath status` show the whole cluster, lost and misconfigured nodes, the causes of refusals and of
  misses, and the heaviest tenants. `status` exits non-zero in an outage. One metric of saturation can drive an autoscaler.

### Faster

- A fleet holds more coding agents' sessions. Workers learn what to evict, compute while they load, and have idle peers
  relay the store.
- Routers limit what they send over a congested network, so a dip in it no longer makes the fleet collapse.
- Nodes send each other fewer bytes and packets.
- Stores keep blocks in an append-only log. A full one writes about 1.3 times its records instead of 10 to 30 times, and
  takes 15 to 20% more disk.
- Bridges keep batching engines fed, spread long answers, and replicate hot prefixes early.

### Fixed

- One misconfigured worker could decide what a model's name meant on a restarted router, which then gave wrong answers.
- A removed tenant's name, given out again, inherited its cache. Removing a tenant now also ends its requests.
- An engine that ignores `cache_salt` could serve one tenant's blocks to another. Bridges now test for that.
- One tenant could starve the others with tiny prompts, lock them out with long answers, stall them with stop lists or
  unread streams, or flush their blocks from both tiers.
- A large tool schema could take over a gigabyte of a router's memory. Parsing and rendering now have limits.
- Idle connections could hang requests and `/live`.
- Any web page could post to a default cluster.
- Large prompts could be refused after up to 19 s, a job stayed on a starved worker while others idled, and accepted
  streams could end in an error while new requests were taken.
- Adding or removing a store lost hits.
- A stream was cut while its engine wrote a long tool call, an engine's 500 reached the client as a 429, and SGLang
  answered nothing.
- Chats are rendered as vLLM or SGLang renders them, including `strict` tools and broken tool arguments.
- Routers of one `up` did not know each other, and `/health` was 200 on a router with no worker.
- A byte-order mark in a body, a model's files, the block secret or the admin token is ignored.
- `cargo run --release -- demo` could not choose a binary.

## 674b11b

### Upgrading from 0.1.0

- The wire version is 5, so these nodes and 0.1.0's refuse each other. Start a second cluster and move the
  clients to it, or restart every node at once. Stores' folders open whole: keep their names and both secrets.
- `/metrics` is in Prometheus's text format unless `Accept` asks for OpenMetrics, as Prometheus does. The
  series are the same. A script that needs OpenMetrics must send `Accept: application/openmetrics-text`.
- `deploy/prometheus.yml` reads its targets from `targets.json`.
- A bridge no longer passes on fields that can reach other tenants' requests or blocks, such as `rid` and
  `kv_transfer_params`. Clients must do without them.
- Settings that could never work are refused at the start: a router's address that is not `HOST:PORT`, a
  misspelt `--log` level, an empty `--model`, and `status` with both `--dir` and `--admin`.

### Added

- `GET /v1/models/NAME`.
- `quillpath_refusals_total` counts refusals by cause, and their messages tell more causes apart.
- Bridges learn whether their engines share a cache tier, and routers count on it.
- The simulator replays traces, and `fuzz/run` fuzzes what nodes decode.
- The fault harness covers TLS, chats, stop strings, the full profile and bridges, and keeps the record of a
  run that fails.
- Nodes log the addresses that they listen on, and `status --dir` finds the admin token.
- Traces may quote their numbers.

### Faster

- Routing decisions no longer wait for each other or for workers' reports. Beside 12 million updates a second
  their p99 fell from about 5 ms to under 0.7 ms, and following the streams costs 1.1 cores instead of 0.8.
- The index takes about a third less memory, and a conversation's lookup no longer grows with its turns.
  At its limit, stores' credit makes way for fast memory's.
- Chats, tool calls, and Chinese and Japanese text cost a router less CPU. A router with an empty memo
  catches up sooner.
- A new prompt of token ids costs a router about 40% less CPU.
- Streams cost a busy router less, because workers batch their tokens.
- A router ties its threads to its cores while nothing else wants them, which shortens its slowest requests.
  Under a CPU quota it deals the host's cores out among them.
- Above 2,400 nodes, reports are spaced out so that a router can keep up.
- Full-profile workers have more CPU to spare at their pace.

### Fixed

- A tenant was held to its share for 20 s after its flood had ended, and a flood could refuse other tenants.
- A short request was refused at a predicted wait of 2.5 s even while queues were draining. It may now wait
  6 s, unless its tenant is causing an overload.
- An unstreamed request could be refused after more than 10 s.
- A request whose worker died before its first token could be refused although the fleet had room: at once, or
  after a large prompt had been computed almost twice.
- A router that had been cut off from most workers held quiet tenants to their shares afterwards.
- A restarted router answered with part of its index, so workers computed again what others held. In its
  first 10 s it now holds each request for up to 3 s, until it is ready.
- One worker whose events were lost or late kept a restarted router from being ready for a minute.
- A bridge kept its credit through a withheld reset or a hung scheduler, could miss the 10 s deadline, broke
  streams at a short pause, and let an aborted answer look whole.
- A bridge briefly credited an engine's lost cache after a quick restart.
- An engine's unstreamed response of over 16 MiB was made again by other engines. It now gets a 400. An
  error could follow an engine's `[DONE]`.
- A flag lost to the variable of a flag that it excludes, an empty variable was an error, and a variable
  could break `demo`.
- `load --rate` sent a trace with one timestamp all at once, and a run that failed emptied its `--report`.
  `load --search` began at an infinite rate on traffic that has no ceiling, which it now refuses.
- Waits of over 5 s showed as nearly 10 s in quantiles, and tenants with quotes in their names could
  share a metric's label.
- The Kubernetes example runs under the `restricted` security standard, and bounds its routers' memory.

## 0.1.0

The first version.

- Routers with OpenAI's completion and chat API, tenants, failover and resumable streams.
- Stand-in workers, a sharded store on disk, and a bridge to vLLM and SGLang.
- `up`, `demo`, `load` and `status`.
- A live page, Prometheus metrics, alert rules and a Grafana dashboard.
- A fault harness, a seeded simulator, and benchmarks against other routers and indexes.
