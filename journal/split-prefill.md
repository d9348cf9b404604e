# Split prefill and decoding

## The problem

A batching engine computes prompts in the same steps as answers, so a cold prompt of 8,000 tokens pauses every stream in it for 0.4 s. Large fleets therefore give prompts and answers to different engines.
All five peer routers can do that. Quillpath removed the fields that it needs, and an SGLang with `--disaggregation-mode` could not even join, since it answered the bridge's own requests with a 400.

## Who joins the two calls

These were weighed on paper. Only the last was built.

| Option | For | Against |
|---|---|---|
| The decoder's bridge calls the prefiller's engine, as llm-d's sidecar does | No change in routers | It passes the prefiller's own queue, seats, slices and check of tenants. The decoder is chosen seconds too early |
| One attempt with two jobs | Suits SGLang | Each rule for silence, stalls, spares and deadlines would need a second form |
| Each side is the lead in turn | Those rules hold as they are | One more round trip to each bridge |

The engines differ only in when the ticket exists. vLLM's is in its reply. For SGLang the prefiller's bridge draws a room as it sends the request, and the engine waits there for the decoder.
From then on the prefiller's attempt is the *source*. Its job stays open until the answer begins, or for 18 s on vLLM, because a decoder waits a long time for a lost prefiller: a live SGLang took 17 s to fail. The prefiller's bridge knows in 2 s.
An unstreamed answer does not show when its copy has ended, so a prefiller's death in those 18 s begins it again needlessly. That costs less than a hang.

## Tickets

Before 0.36, a vLLM that is given a lapsed ticket reads whatever has replaced the blocks, perhaps another tenant's, answers 200, and caches them.

- **Once.** The router owns the ticket, and sending it moves it out. A retry has a new prefill, which hits.
- **Fresh.** A ticket in the decoder's order would age unseen in that bridge's queue, or in a socket during a pause. So the bridge asks for it when the job has its seat. Each receiver counts the ticket's life from when it asked, so no clocks need agree and any delay only shortens it. The life is half of the lease. With a stale one, a vLLM decoder keeps its seat and computes the prompt.
- **For one prompt.** It carries a hash of the prefiller's prompt. Both bridges of a moved SGLang stream plan its continuation, and a decoder would take any blocks for its own.
- **Freed.** vLLM has no call for that, but a decoder tells the prefiller of any request that it rejects. So an unused ticket is sent to a decoder under a model that does not exist. Live, the blocks were free after each engine's next step. A ticket that an engine may have seen is never freed in this way, since a read could be under way. It waits for its lease, and so does one whose router dies or whose cancellation crosses it on the link.

## Adapters

Engines first paired by their base model alone. Two that had loaded other weights under one adapter's name, as during a rollout, then mixed them in one answer. So did a moved stream, and an adapter that is offered as the model.

| Option | Verdict |
|---|---|
| Pair by the adapter's path in `/v1/models` | Not enough for vLLM, which swaps an adapter in place and reads its files again after an eviction. The listing is also up to 2 s old |
| Never split an adapter's request | Taken for vLLM, whose plug-in already keeps such blocks in their engine. A split SGLang could not answer at all |
| Pair by path, and seal the ticket with the path that each engine lists at that moment | Taken for SGLang. It costs each side one `GET` for such a request |

A moved stream needs the same path too. No engine gives a digest of its weights, so other files under one path still pass for the same, as they do for base models.

## Choosing

Each side has its own list of engines, and the usual search runs over that list and over its holders only. Otherwise the prefillers, which hold everything, would fill the eight holders that a search looks at.
A decoder's missing tokens are priced at a twentieth. A fleet with no roles has no lists, and its search is the old one.

For vLLM the order is: a decoder that has nearly all of the prompt, a prefiller, and then any decoder alone. The last keeps the promise of no refusal with room, at the cost of some long gaps when prefillers are busy.
The bounds of "nearly all" (a quarter, within 256 and 2,048 tokens) and the twentieth were reasoned, and not tuned.

## When it pays

`bench/run split --seed 11 --duration 40`: eight batching engines, whose copies run at 150,000 tokens a second, and answers of 100 to 500 tokens. These are medians of three seeds, with the worst in brackets.
Five fleets at a time shared three cores of a busy machine, in a development build. No answer was wrong. SMG 1.13.0's tuned form has the sticky settings of `bench/goodput`, and takes decoders in turn.

| Workload | Fleet | First token p50, s | p99 | Gaps over 50 ms, % | Over 200 ms | Computed, times the new tokens |
|---|---|--:|--:|--:|--:|--:|
| Documents of 9,000 tokens, 8 a second, 5 prefillers | Unsplit | 0.58 | 1.10 (1.11) | 2.25 | 1.69 | 1.02 |
| | Unsplit, in chunks of 1,024 | 0.63 | 1.18 (1.19) | 11.7 | 0 | 1.02 |
| | Split | 0.90 | 2.35 (2.37) | 0.08 | 0.04 | 1.02 |
| | SMG's split | 0.97 | 2.70 (8.36) | 0 | 0 | 1.00 |
| | The same, tuned | 0.94 | 5.02 (6.40) | 0 | 0 | 1.00 |
| Agents' turns, 14 a second, 4 prefillers | Unsplit | 0.36 | 2.23 (2.56) | 2.66 | 1.32 | 1.05 |
| | Unsplit, in chunks | 0.33 | 2.46 (2.88) | 7.32 | 0 | 1.05 |
| | Split | 0.39 | 3.53 (3.55) | 2.61 | 0.41 | 1.18 |
| | SMG's split | 9.74 | 116 (202) requests failed | 0 | 0 | 1.75 |
| | The same, tuned | 4.10 | 9.96 (10.1) | 0 | 0 | 1.22 |
| The same, 5 prefillers | Split | 1.09 | 4.42 (4.50) | 7.28 | 0.84 | 1.17 |
| | SMG's, tuned | 3.64 | 10.3 (14.1) | 8.23 | 0 | 1.21 |

Splitting buys even answers, and never a sooner first token: fewer engines compute prompts, and then the blocks are copied. It pays for cold prompts if gaps must stay under 50 ms, which chunks cannot give. If 200 ms will do, chunks give that with sooner first tokens.
With agents, Quillpath's decoders compute the short turns, so its first tokens are sooner than SMG's and its gaps longer. A prefiller later computes those turns again.
I took four prefillers to be too few, but a fifth made ours worse and hardly helped SMG. So the decoders or their links are the likelier limit. That was not traced, and SMG was not tried with sticky decoders, which might do better.
These engines are all alike, so the figures leave out what real fleets gain by giving each role its own parallelism.

## Live engines

`bench/live/split.py` ran once on each, with two prefillers and two decoders of SmolLM2-135M in float32, on three cores. Four clients held chats, streamed or not, and a fifth hung up at random.
In turn nothing failed, a prefiller was killed, a decoder was killed, a prefiller froze, a prefiller's bridge was killed, and a decoder's bridge froze. Engines this slow need `--max-wait-s 50`, so the runs say nothing of the ten seconds.

| Engine | Answers | Failed | Unlike an unsplit engine's | Blocks |
|---|--:|--:|--:|---|
| vLLM 0.36.0, NIXL 1.6.0 over TCP | 40 | 0 | 0 | All free once the fleet was whole again, or 7 s later after the frozen bridge |
| SGLang 0.5.23, Mooncake over TCP | 55 | 0 | 0 | All free at once |

A killed engine took longer to return than a lease lasts, so those rounds show only that nothing stays pinned for good.
SGLang's prefiller asks for pinned memory and a CUDA event even on a CPU, and both were stubbed. Its decoder needs `--disaggregation-decode-retraction-backup cpu_tensor`. What differs in 1.0, and data-parallel ranks, were only read in its source.

## What an independent test (by a model) found

**Errors quoted tickets.** Only a decoder's 500 was hidden, but SGLang's 400 can repeat the whole request. Every error of either side is now cut where a ticket's field is named.

**A rejected request's prefill was free.** vLLM's prefiller never sees `stop` or `min_tokens`, so only the decoder finds them invalid, and its error erased the charge. It no longer does. If the decoder rejects the request as it parses it, the blocks still stay pinned for their lease.

**A copy that neither ends nor fails.** With both vLLMs healthy, a stream was refused at its deadline, and an unstreamed request was still waiting after 25 s. The decoder's bridge now gives the split up 3 s before the last moment at which the prompt could be computed.
vLLM counts such requests as deferred, but does not name them. A count that never falls to 0 would not do as proof, since a busy decoder always has some copies under way, and its long unstreamed answers would all begin again.
So the count must also exceed the streams that lack a token and the requests of the last 2 s. Two limits follow. A few hung copies among many sound ones can hide, and wait for NIXL to fail. And a sound unstreamed answer beside a hung one begins again, once.
Routers also take the time of the hung copy for an unstreamed answer's own, so a queue after it can add up to more than ten seconds. They should take that time back, as after a hand-back.

## Wrong guesses

- That SMG's `--prefill` and `--decode` flags were enough. Over HTTP it then asks for no ticket, both engines compute the prompt, and its median first token took 5 s. Its workers must be registered with `kv_connector`.
- That SGLang's stand-in for a partner would do for the trial of salts. It caches nothing, so the trial went on to its longest prompts for minutes and proved nothing. From 1.0 a prefiller answers one token alone and caches it. An older one is tried once, and serves one tenant.
- That a request which waits for a decoder's seat would stay there. It left for the idle prefiller, which then wrote the answer. A prefiller now answers only if the decoders have failed.

## Not done

- A moved stream on vLLM is computed by its new decoder, since a continuation may take several requests. On SGLang it gets only its first plan.
- vLLM does not show that NIXL is its only connector, so several tenants need `--trust-engine-cache`. The plug-in declines a second connector, so a split fleet cannot use the store.
- The copy's time counts against the ten seconds.
- No health is kept for a pair. If two vLLMs cannot reach each other, each request fails or waits there once and is then computed whole. SGLang's [try another pair](bugs/sglang_pair_is_cut.md) after 3 s.

**A hung copy was now and then never given up.** The bridge takes its own probes off the engine's count of waiting requests, so one reading could show a deferred request with none waiting. That passed for the copy's end. A deferred request now always counts as waiting.

## The rules in detail

Engines pair if they have the same reasoning parser, and the same weights. `quillpath status` names one that has no partner.
Give them the same chat template too. A decoder takes blocks only if both engines make the same tokens of the request. Otherwise its bridge logs a warning: vLLM's decoder computes the prompt itself, and on SGLang the request needs another pair.
A chat that SGLang's `/tokenize` does not take gets an error, which can be every chat before 0.5.23.

vLLM's decoder computes a prompt itself if it lacks no more than a quarter (256 to 2,048 tokens), if prefillers are busy, or if a copy hangs. With no decoder, a prefiller answers.

A prefiller gives the decoder a *ticket* for the prompt's blocks, and keeps them for a *lease*. A copy that outlasts the lease would get another prompt's blocks.
So the bridge first asks the decoder for one token with the ticket, and goes on only if that comes within half of the lease.
Each copy has a salt of its own, so no other request can hit it. Leave decoders' prefix caching on, or they compute each prompt again.
A prefiller pins blocks until they are read or the client leaves. After a crash it does so until `kv_lease_duration` ends. Keep that at 30 s or more before vLLM 0.36, and leave `bidirectional_kv_xfer` off.
Bridges count hand-overs in `quillpath_bridge_tickets_total`. With `QuillpathTier`, prefillers use the store too.

The figures under "When it pays" are from commit 7be5c759. Decoders then reused copied blocks for later turns, and they no longer do.
