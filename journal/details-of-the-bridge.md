# The bridge's finer rules

[The manual](../docs/engines.md) has what an operator acts on. These are the mechanisms and corner cases behind it.

## Finding engines

`up` is ready once one engine serves and the others have had 10 s. It names each that does not answer or is no engine, and so does `status --dir`. Those join when they can.
It stops with an error if every address is something else's, or if none serves within `--ready-timeout`.

A bridge reads `--engine-key-file` again when an engine refuses its key, and keeps the old key for engines that still take it.
`up` passes `--engine-key-file`, `--model` and `--weights-version` to its bridge, and any other flag as `--bridge-arg=--flag=value`. For tools, vLLM needs `--enable-auto-tool-choice`, and both it and SGLang the model's `--tool-call-parser`.

| Flag | Engines | Their workers' names |
|---|---|---|
| `--engine URL` | One. Only this goes with the plug-in | `NAME` |
| `--engines URL,URL` | Each of the list. The other flags apply to all | `NAME-HOST-PORT` |
| `dns+URL` in that list | One at each address of the name, which is looked up every 2 s. IPv6 counts only if there is no IPv4. One that goes is drained, and a look-up that fails changes nothing | The same, by address |
| `--engine-selector LABELS` | Each of those pods | `NAME-POD-DIGEST` |

With several engines, its metrics have the label `engine`, and an engine that comes back with another model joins as that. Give an engine to one bridge, or to one group.
On SIGTERM a bridge hands its streams over, and lets other answers finish for `--drain-s` seconds, 300 by default. Across hosts, see Deployment.

The selector is written as for `kubectl`. The bridge uses its pod's service account, which needs a Role, and its own namespace or `--engine-namespace`.
Outside Kubernetes it needs `--kubeconfig FILE`, and reads no other.

| What happens | What the bridge does |
|---|---|
| A pod becomes Ready | Tries its engine, and gives it work |
| It stops being Ready | Gives it no new work, and shows it as `draining`. Its answers, credit and tenant are kept |
| It is deleted, ends or loses its labels | Lets its answers finish. The kubelet stops the engine meanwhile, so give the pod a `preStop` sleep that outlasts them |
| Another pod has its address | Ends its answers at once. The new pod has no credit, and its own trial and record |
| The API server is down, or refuses the bridge | Logs that, and goes on with the pods that it knows. A bridge that starts then has none until it is back |

## Groups

| A bridge | Its engines |
|---|---|
| Joins | It takes its share. The earlier bridge serves each until the new one does, and then finishes its answers |
| Gets SIGTERM | The others take them in the same way. It waits up to 5 s for that, and then drains |
| Dies, freezes or loses every router | The others take them after a second if it died, and otherwise two. Each serves once it has passed its trial again, within 5 s unless it is slow. |
| Runs, but cannot reach or does not list an engine of its share | Another that reaches it takes it after a few seconds, and gives it back later |

An engine keeps its salts, so its cache still hits. Its new bridge reads what it holds from the replay of its events.
If it has none, or has published more than `buffer_steps` batches, routers do not know what it holds until it serves that again, so its sessions may move to other engines.

Bridges also pass on whom an engine has served, in case it fails a later trial.

## Embeddings

An engine shows that it lacks one when it is first asked, and the request goes to another. If all lack it, the answer is a 400. Until the engine gives its count, four bytes of the body count as a token, and a query counts once for each document.
Each text or document takes a seat.

An engine that only embeds or ranks joins like any other. vLLM has no prefix cache for most such models, and otherwise their embeddings take the trial.
SGLang ranks with a language model only under `--tenant`, since that endpoint takes no salt.

## Models and windows

| The engine has | What happens |
|---|---|
| A model | The bridge offers the first that the engine lists, or `--model`, which may be an adapter. On an SGLang that takes adapters, a name that it does not list is taken for one. A server with several models needs a bridge for each. If an `--engine` comes back with another, its bridge takes no requests |
| Other names for the same weights | They are aliases, and share the model's cache. Routers can add their own |
| LoRA adapters | Clients name one as their `model`. It has credit of its own, and goes only to engines that list it. Changes show within 3 s. See Adapters on a CPU |
| A context window | It must be at least that of the model's name. See Windows |
| SGLang's `--allow-auto-truncate` | A prompt that it cuts gets a 400, as does one within eight tokens of its limit. A stream that has begun, such as a batch's, ends with an error instead. An unstreamed batch is refused if its tokens together reach the limit and one of its texts has as many bytes |
| Data-parallel ranks | Each is a worker named `NAME.RANK`, with the rank added to both event ports. The bridge reads the ranks from vLLM's `/metrics` or SGLang's `dp_size`. On every node, give it the ports of `--kv-events-config` as they stand. Restart it if their number changes. If ranks 8 and up run on another host, add `--rank-hosts 8=HOST`, or they get no credit |

It is the least window of the engines that have joined when the first begins to serve. llama.cpp's is that of one slot, and SGLang's is no more than its memory holds.

A prompt that leaves no room for an answer gets a 400 that names the window. Any other is answered: a limit such as `max_tokens` is lowered to the room that is left, and the answer ends there with `length`.
vLLM and llama.cpp do that themselves. For SGLang and for a larger engine, the bridge first has the engine count any prompt that may be near the end, so that prompt is tokenised twice.

On a CPU, vLLM 0.32.0 applies an adapter to the base model's requests that run beside it. vLLM does not name its device, so a bridge offers its adapters only if `/metrics` rules a CPU out.
It does if the engine has an extensible KV cache, or caches prefixes in blocks of 64 tokens or fewer that it chose itself. Otherwise the bridge serves the base model alone, and `quillpath status` says so.

## Sessions and versions

A version takes its share of the sessions, and versions with no share take the rest. A session is known by its session header or `prompt_cache_key`, unless that is empty.
Otherwise it is known by its tenant and one of these: a chat's first user message, a prompt's first 8,192 tokens, an infill's `input_extra`, or any other request's whole body.

A session leaves its version only if no engine of that version has the adapter that it needs, or if all fail their health checks or their bridges are silent.
A slow step or a bridge's trial never moves it, since other weights would give another answer. Its requests wait, and are refused at their deadline.
A version at 0% never takes a session. If no other can answer, the request gets a 503.

## Checking that tenants are kept apart

**Nothing lies behind its own cache.** No trial could prove such a cache safe, since it may be written later or in longer chunks than were tried.

| Engine | What shows it |
|---|---|
| vLLM | `/metrics` counts no tokens for a KV connector, or the plug-in says that it is the only one. `--disable-log-stats` hides this |
| SGLang | `/server_info` shows a command line with only flags that add no cache. The bridge's log names any other. `--enable-hierarchical-cache` is not among them, since it lets a store be attached at any time |
| Any other | Nothing can |

Speculation can be such a cache. SGLang's `NGRAM` drafts from all requests' text, so it counts as one. So does vLLM's `suffix` method. vLLM does not show its method, so if it speculates, a bridge has it write 20 random tokens under two salts, and shares it only if the repeat was not drafted.

**Its own cache honours salts.** In a trial, an owner caches a random prompt and a longer one that begins with it. A stranger sends the first under another
salt, and must miss. The owner must then still hit beyond the first. Where vLLM's answers give no hits, its counters do, at moments when no other request begins on that rank. An engine that says that it has no prefix cache needs no trial.

| `quillpath_bridge_salt_check` | Meaning | The engine serves |
|---|---|---|
| `honoured` | It has shown both | Every tenant |
| `backed` | A cache may lie behind it | Its owner |
| `ignored` | The stranger hit, or the engine is llama.cpp | Its owner |
| `unproven` | The owner was not seen to hit. The engine evicts at once, or is too busy for its counters, in which case give it `--enable-prompt-tokens-details`. This never replaces `honoured` for the same run of an engine | Its owner |

The bridge checks before the engine gets any request, and then at doubling intervals of up to ten minutes. After a failed health check or a restart, the engine is `down` until it has been checked again.
After a silence of 2 s, or the closing of an idle connection to an engine that has passed, requests wait for a new listing and the check unless another engine can take them. If it has served several tenants, they wait for as long as that proves nothing.

A proxy can swap engines with neither sign. So before each prompt that follows another tenant's, the bridge checks that the process is the same, by `process_start_time_seconds` in `/metrics`, SGLang's `random_seed` in `/server_info`, or llama.cpp's `/props`.
If the engine gives none, or takes over a second, the bridge sends a short prompt under two salts, and the second must miss. If its answers show no hits either, the bridge can only check that its count of prompts has not fallen.

Without an owner, llama.cpp serves every tenant with `cache_prompt: false`, so each prompt is computed whole. Its `/slots` must show that it does not speculate, since drafts can come from other requests' text. It embeds or ranks only if a repeated input is no quicker. Any other such engine answers 403.
`up`, `quillpath status` and the bridge's `/engines` name each of these engines, and the flag. `quillpath_bridge_cache_barred` is 1 for them.

**The record.** Before such an engine gets a prompt, a router saves in its ledger whether the engine has had one tenant or several. Whenever that changes, each entry of the bridge's `--routers` must answer, or the request gets a 503 that names it.
The record also says whether the engine has ever leaked in a trial, and includes those whom it served before it failed one.

To end a record, restart the engine, empty any cache behind it, and run `quillpath node forget NAME` with the name that the refusal or the purge gave. Add `--of-cell` if that gave a cell.
Send the engine no request in between: a bridge makes the record again if the engine has had a prompt since it restarted. If you empty an engine without restarting it, restart its bridge.

## Counting the ten seconds

- A prompt's own compute is set aside if it passes 45,000 tokens, was predicted to take over 4 s, or is seen in the engine's events to take that long. Time in which its bridge could not run never is.
- An answer that has begun is kept while its engine shows life, however long a tool call or hidden reasoning keeps it silent.
- Keep-alives are passed on, and begin a stream whose prompt has been computed for 10 s.
- An unstreamed answer must begin in time too.

## Seats

| Engine | Its seats, in `quillpath_bridge_engine_seats` |
|---|---|
| SGLang, llama.cpp, vLLM with `--enable-scale-out` | It tells them, but not `--max-num-active-seqs`: give that as `--engine-seats` |
| Any other vLLM | The bridge asks it for 129, 257 and then 1,025 answers, sees how many run, and cancels them. Other requests wait meanwhile |
| Any other, or a vLLM that limits its queue | Give `--engine-seats`. Otherwise the first queue that it reports shows them, by when all are taken |

An engine that has served two tenants within an hour is *shared*. A thirteenth of its seats is kept for tenants whose answers are brief, and newcomers may take half of those.
It gets at most 20 tiny prompts at a time, which costs a flood of them about a sixth of its rate.

## Whole responses

For a client that wants a whole response, the bridge asks the engine for a stream and *folds* it. The answer has then begun with its first event, as a stream's has.
The response says what the stream did. So it lacks fields that the engine would have set to null, may differ in white space around text, and gives a call that a limit has cut as a partial call.
If a stream has a malformed call, an unknown part or no usage, the engine is asked again for its own response.

Any other request, such as an embedding, shows nothing until it ends. It is sent only to a free seat, and has then begun. It is kept while its engine shows life, even if it waits for memory or a grammar, and gets a 504 after an hour.
If the engine has *gauges*, the counts of requests in its `/metrics`, and is seen to take no step at all, the request is refused at its deadline.

## Slices

A hit that arrives behind a cold prompt waits for all of it, unless the engine lets it pass, as vLLM does with
`--long-prefill-token-threshold`. A bridge tries this with a cold prompt of 0.8 s before it serves, unless the engine
computes under 5,000 tokens/s, and goes on watching it in traffic. Where hits wait, the bridge has cold prompts computed in *slices*:
ever longer prefixes that the cache keeps, with hits passing in between. A slice is about 0.1 s under editor
traffic, grows to 2 s as hits become rare (0.5 s on an engine with a role), and ends with one of the engine's blocks. Prompts are sliced only while the routers' token counts have
matched the engine's. Before its first answer, the engine is asked for a long prompt's tokens. A client's `cached_tokens` leave out what was computed this way.
A request that returns to an engine, as after it was handed back, reports no more than was known to be cached there at its first try.

Where hits do pass, two long prompts at once could take all of every step. So one that runs beside a longer one is sliced, at 4,096 tokens.
A request that others' long prompts have held up for 3 s moves, if another engine would answer it in less than that. Once it has lost 5 s in the bridge or between slices, it moves to any engine that can begin it in time.

## Engines' own shared stores

Without the plug-in, engines may share a store of their own, such as LMCache's multi-process server (see Tenants). A bridge notices this when
prefixes that its engine does not hold, but that were computed before, turn out to hit. It then counts them as reads and
not as computing, and routers move sessions at that price. For this, each router remembers the last 900 million tokens of
prefixes that it sent to a model's engines, in up to 36 MB.

## Fields and probes

| Field | Change |
|---|---|
| `cache_salt` | Always set, to `quillpath:`, a number from the ledger, and a hash of model, tenant and salt. So nothing hits what the engine cached before it was bridged |
| `input_ids`, `prompt_token_ids`, `embeds`, `mm_payload`, `session_params` | Refused, because they replace the prompt that was counted |
| `lora` | Refused. Name an adapter as the `model` |
| `logit_processor`, `logits_processors` | Refused, because they run code in the engine |
| `extra_key`, `uuid`, `uuids`, `mm_hashes`, `content_hash`, `content_hashes`, and `uuid` and `content_hash` in a part of a message, or of any input to an embedding or ranking | Removed, because they name what another tenant may have cached. Send the media itself |
| `priority`, `service_tier` | Removed, because they overtake other tenants |
| `rank`, `slot`, `routing_key` | Removed, because routers choose the place |
| `rid`, `request_id`, `session`, `conversation_id`, `transfer`, `bootstrap`, `disagg` | Removed, because they name other requests, their blocks, or hosts |
| `kv_cache`, `custom_labels`, `stream_interval` | Removed, because they change the engine's events, its metrics or the count of a stream's tokens |
| `kv_transfer_params`, `return_token_ids` | Set to move blocks and streams. The ids are taken out again |
| `stream`, `include_stop_str_in_output` | Set to make whole responses, and for stop strings |
| `stream_options.include_usage` | Set on streams. The usage event is dropped again unless the client asked for it, and its other fields go to the last chunk |
| The header `x-request-id` | Gains a dash and 16 random digits, so that no two requests have one id in the engine |

Slices and trials show in the engine's metrics as completions of one token. So does a request that the
bridge sends after each second in which the engine's scheduler took no step. That proves the scheduler alive,
and makes it publish a reset of its cache, which vLLM withholds while idle. An engine without events is sent a trial's cached prompt, whose miss shows a reset. llama.cpp is asked for `/slots`
instead, since a prompt would displace a session. `--let-engine-idle` sends an idle
engine nothing after the first trial, and leaves a sleeping llama.cpp asleep. Credit then outlives a reset until the next request.

## Stop strings and cut calls

vLLM withholds the end of a stream's text while a stop string might begin there. Its parsers then lose text, leak tags or damage calls, even if the string never comes.
So for a streamed chat the bridge sets `include_stop_str_in_output`, holds events back itself, and takes the stop string or the end token out of the last ones. The engine still decides where the answer ends, and counts it.

An end token is found by its id and `/detokenize`. Without those, or with `include_reasoning: false`, only one that is spelt like `<|end|>` is found.
If a stop string cuts a call and the parser has escaped it, it stays in that call's arguments.

An engine's parser closes a call that was cut, so the bridge asks for the answer's token ids where they are needed, and takes them out of the response again.

**Stops.** In Messages and Responses with tools, a stop sequence or token may fall within a call. The text of the ids shows whether the model had closed it: by its tags, its JSON or
Python's syntax. If not, the answer has run out. After a stop sequence that is also so if the engine gives no ids or the call has another form, since a cut call must not be run.

**vLLM before 0.33** says `tool_calls` of an unstreamed answer with calls, whatever ended it. The bridge says `length` if it reached a limit, and has it tried again if it was aborted.
Learning the engine's end token and settings takes a few tiny requests, some of which it logs as 400s.

## Probing weights

Under a version, a probe looks for a mistake in it. If the probe finds a difference beyond rounding, the engines are treated as if they had no version. It cannot find every difference.

| The engine | The probe |
|---|---|
| vLLM or SGLang | Asks for the likeliest tokens after 192 short prompts with the chat template's special tokens at each start, and serves meanwhile if that takes over 8 s. One of them is repeated every minute, up to once a second as streams begin, and before each move or split, which waits up to 3 s for the result |
| An adapter | The same at its first use, or as soon as it is listed on an engine with a role. One prompt is repeated before each streamed or split request, which waits up to 3 s for that |
| llama.cpp, a split SGLang, and one that gives no log-probabilities | None |

## Credit

Credit from events is exact, for blocks of any size in GPU or CPU memory. A copy in CPU memory counts only if the engine announced the block first, or the event has its salt. Credit needs a step of the engine's scheduler
within the last 2 s, and after it a replay that proves the bridge's copy. Tokens, events and changes in the engine's gauges show steps.
So an engine that computes a long prompt in one step has no credit until that ends.

A hybrid model hits only where its sliding windows or recurrent states are cached too. When vLLM evicts those, credit is cut
back to the last place where a hit is still possible. A prompt that leaves a credited one part of the way along may still miss.

Events do not show every prompt as routers key it. A router may have no template for the model or a wrong one,
the prompt may hold an image or name an adapter, and the engine may have no events. Once the engine has served
such a prompt, the bridge credits the router's own keys for it, so the session stays where it is. That needs
no setting.

| Engine | That credit ends |
|---|---|
| With events | In step with the prompt's blocks, in GPU or CPU memory, which the engine's count of its tokens identifies. With no count, when the engine loses a block that it stored after the request came |
| Without events | When newer prompts fill the engine's cache, when it fails a health check, or when an idle engine misses a trial's prompt that it had kept, unless load explains that. If the engine reports hits, also when two newer sessions miss their last turns |

llama.cpp keeps each prompt in a slot, and only one request at a time can use it. So a prompt is credited only while no request
has taken it over, and requests that arrive together on one opening spread over the engines.

## The size of an engine's cache

A new session begins on an engine whose cache has room, and stays there. A system prompt that many sessions share is computed once on each engine that they need.
A bridge reads the size of the cache from its engine, and takes the largest tier.

| Tier | vLLM's `/metrics` | SGLang |
|---|---|---|
| GPU | `kv_cache_size_tokens`, or else its blocks | `max_total_num_tokens` |
| Host | The size that `OffloadingConnector` or `SimpleCPUOffloadConnector` gives | `hicache_host_total_tokens`, or else `--hicache-ratio` |
| Of untold size | Any other connector, unless it is ours or serves split prefill | `--hicache-size`, a storage backend or LMCache |

A tier of untold size is taken to hold 4 million tokens, or four times the GPU's if that is more. So is the cache of any other engine, such as llama.cpp.
Routers without the model's tokeniser count more tokens than the engine does, so the bridge scales their counts by the engine's own.

## Failures

| What happens | What the bridge does |
|---|---|
| The engine answers 400 or the like | Passes it to the client |
| The engine answers 500 or the like | Logs its status, but not its text, which may quote the prompt. One other engine is asked, or another rank if there is none, and then the client gets the error as it is. A 401, 403 or 404 becomes a 502 |
| The engine answers 408 or 429 | Hands the request back to its router |
| The engine answers 503, or aborts an answer before its first token | Each other engine with room is asked. Up to three more tries follow, after 0.5, 2 and 4 s, or two with two engines. Then the client gets the 503 |
| An unstreamed response passes 16 MiB | Answers 400 |
| The engine dies or freezes | Withdraws credit and shows as `down` within 2 s. Requests that can go to other engines do. The rest outlast a freeze of 9 s |
| The scheduler takes no step while `/health` answers, as in a hang or a slow step | Withdraws credit after 2 s. After 3 s, or a second more than 2.5 times what its step should take, the engine has *stalled*: its bridge is not ready, and routers use it only as a last resort. After 30 s it shows as `down`. Answers that have begun are kept for 90 s. An engine with no counter of tokens, which unstreamed answers may have filled, has five minutes for both |
| A request with no token is in a stalled engine | Once its own prompt no longer explains the silence, one other engine is asked too, and the first to begin answers it. If that is the last sound engine, a small prompt that may have caused the stall asks it only with about 2.5 s left, or once it is half full. A request that came after the stall had begun may ask up to three, and all its attempts stay open. A large prompt has ten times its predicted time set aside, up to 90 s |
| The bridge is short of CPU, or steps take over 0.9 s | A small prompt asks one other engine too, once it has lost 2 s with its bridge or half of its time in slow steps. |
| Its link to a router breaks, or that router is paused | Goes on over a new link, with nothing lost, repeated or charged twice. A stream outlasts a pause of 30 s, and a cut or a proxy's restart of 8 s |
| A router dies | Cancels its requests after a second, after 10 s if a proxy before it is down too, or after about 30 s if its host is silent |
| A batch of events is lost, even the last | Fetches it by replay within half a second |
| Replay no longer reaches a lost batch, or a batch is over 32 MiB | Changes every salt, so that the engine builds its cache again in view of the bridge |

The last case costs as much as restarting that engine. It also applies to a bridge that starts beside an
engine which has published more than `buffer_steps` batches (10,000 by default), unless it takes the engine
over from another of its group.

A moved answer's `reasoning_tokens` is estimated if the engine cannot recount.
An adapter on vLLM once computed 15 times slower than its base model, on a CPU.
