# How `quillpath load` works

[The manual](../docs/load.md) says how to use it, and defines its measures. These are the details.

## A run

1. One short request finds a wrong address, key or profile.
2. The warm-up fills every fast tier with unique prompts, introduces every user and repository, and plays a few turns a user. It is closed-loop and not timed. Light workers started with `--test-hooks` run 50 times faster meanwhile (`--warm-up-speed`), except that one whose fast tier is already full keeps its normal speed until the others have caught up. So do not share the cluster with anyone who is measuring.
3. Each worker's `/metrics` must show its fast tier 97% full. `--no-fill` skips the filling, for a quick look.
4. Each step sends fresh requests, each to a random router. A broken connection goes to another router, and a broken stream resumes with `Last-Event-ID`. A refusal is not retried. Between steps, unanswered requests are sent again without being timed. Later steps count their tokens as seen, so the fleet must have computed them.
5. Every answer's text, finish reason and token counts are checked on all cores, the warm-up's too. In the full profile this takes as much CPU as the workers spent.

Ctrl-C ends the traffic, and checks and reports the finished requests, with exit status 1. A second Ctrl-C ends the check.

`--affinity` keeps a conversation's turns on one router, as a balancer that hashes a header would, and sends that header as `x-session-affinity`. A conversation is the requests that begin with the same three segments. `--affinity repository` goes by two.

With `--balance`, a router gets fewer requests while its responses [ask for that](../docs/deployment.md#a-balancer), or while it has answered none of 16 requests in 150 ms. The report gives the share that went elsewhere. No request is sent twice for this, and a refusal still counts.

Open requests have no limit. Past about 14,000 to one router on another host, free ports run short, so use `--http2`.

With `--retry`, clients retry a refusal twice, as the SDKs do, and then send no more of that conversation. A turn waits until the one before has its first token, and is timed from then.

## Measuring

An extra wait can be as low as −10 ms, because a worker that was idle may run 10 ms ahead of its pace. For the ceiling, fast memory counts as one LRU cache.

A client cannot see work in progress, so it uses a lower bound: if a request's first token came *d* seconds after the end, *d* seconds of compute are taken off its never-seen tokens.

`--search` bisects with short steps, then tries up to six steps of full length, and reports the highest rate that was sustained. With `--rate R` it starts with a full step at R. Traffic with no never-seen tokens has no ceiling, so its search needs `--rate` or `--ramp-from`. Every step is listed with its offered rate and its own ceiling, which chance moves by up to 4% on 24 workers.

## Workloads

Each region has its own population, which scales with its fast memory. Editor traffic has 83 users, 21 repositories and 0.83 tenants for each 200,000 blocks. A prompt is a 6,000-token system prompt, up to 30,000 tokens of a repository, the session's history and a tail that is never used again. `--seed` repeats a run's requests, which is fair only on a fresh cluster.

| `--workload` | Traffic | Mean prompt | Mean never-seen | Ceiling a worker |
|---|---|---|---|---|
| `steady` | Editor traffic. The median request has 217 never-seen tokens, and 0.7% open a cold repository. | 30,200 | 435 | 34/s |
| `agents` | Conversations that grow by tool output | 59,100 | 1,769 | 8.5/s |
| `long-answers` | Steady with 200-token answers. Start the cluster with `--decode-tokens-per-s 50`. | 30,200 | 435 | 34/s |
| `long-agents` | Longer conversations, with answers of 530 tokens on average, paced in the same way | 86,700 | 1,840 | 3.4/s, set by the links |
| `working-set` | Repositories that add up to three times fast memory | 31,800 | 426 | 6.0/s, set by the links |
| `returning` | The same, but each user pauses until most of the others have had a turn | 31,800 | 430 | 3.0/s, set by the links |
| `hot-prefix` | Every request opens with the same 36,000 tokens | 37,900 | 443 | 34/s |
| `flash-crowd` | In the middle third, the rate rises by half, and half of all requests are on one new repository | 31,600 | 404 | 37/s |
| `invalidation` | A third of the way in, a tenth of the repositories change from a random point, and with eight tenants or more so does the smallest one's system prompt | 30,300 | 479 | 31/s |
| `noisy-tenant` | In the middle third, one tenant adds a third more requests, with long tails | 30,400 | 505 | 30/s |
| `flood` | One tenant adds a tenth more requests, unique and of 8,000 to 30,000 tokens | 29,200 | 2,131 | 7.0/s |

The figures are for one minute on 24 workers with seed 1, at `--rate` 400 (144 for `agents`, 80 for `long-agents`, 120 for `working-set`). Bursts and the flood come on top of `--rate`. Judge a burst by its busiest 5 s, and the flood by `bystanders` in the JSON, which covers all tenants but the greediest.

Prompts go as token ids, or with `--format chat` as code-like text in a system and a user message. The text is made of words that are one token each, so its counts are exact. That works with byte-level BPE vocabularies; others are refused at the start.

## Agents' sessions

Coding agents' load is set by how many sessions are open, so `--sessions` takes the place of a workload and a rate. To size a fleet, search from a guess:

```sh
quillpath load --cluster cluster --sessions 170 --search
```

The number counts sessions for each worker, and the JSON has the result as `sustained_sessions`. A step lasts 300 s and has fresh sessions, whose last prompts are its warm-up. Give the stores room for 9,000 blocks a session.

The sessions are made up in the shape of [recorded ones](../docs/benchmarks/agents.md). A prompt has about 97,000 tokens, of which 3,300 are never seen. Most turns follow within half a minute, and the rest after pauses of up to hours. The report gives the extra wait by prompt size.

`--notice 2` gives [notice](../docs/api.md#notice-of-a-turn) of each request 2 s before it, with only the part of the prompt that had been sent by then. It works with any traffic that is sent as token ids. Notices are not measured.

## Traces

A trace with warm-up lines counts as sustained only if they fill every fast tier.

`--rate` stretches the trace's time to that mean rate, and `--duration` cuts it short. `--seed` gives the ids other tokens, as does each further step, so that a replay starts cold. If all lines have one timestamp, `--rate` spaces them evenly. The [simulator](../docs/benchmarks/simulation.md) replays the same files with no cluster:

```sh
cargo run --release -p quillpath-sim -- --trace mooncake.jsonl --workers 16 --rate 26
```

CRLF, a byte-order mark, UTF-16, blank lines, unknown fields and numbers such as `6000.0` or `"6000"` are read. Any other mistake is named with its line. Tenants' names are compared exactly, and a line without one belongs to `default`.

## Tenants and other routers

Without a tenants file, each tenant gets a made-up key. With one, a tenant uses its own first key if it is listed. Otherwise it borrows a listed tenant's key, and its prompts open with tokens of their own, so that it still shares no blocks.

Any OpenAI-compatible router can be measured, over plain HTTP:

```sh
quillpath load --url http://127.0.0.1:30000 --workers 24 --profile light --one-tenant --search --ramp-from 50
```

`--one-tenant` sends no key, and keeps tenants apart in the same way, by the tokens that open their prompts. `--ramp-from` climbs by 30% a step, since a router that never refuses recovers slowly from overload. `--worker-admin` lists the workers' admin URLs; without it the warm-up runs at the normal pace, and the fast tiers cannot be seen to be full, so no rate is called sustained.

## Real engines

```sh
quillpath load --url http://gateway:8000 --real-engines --workers 4 --search
```

The `--cluster` of an `up --engines` needs no other flag. `load` times a cold prompt for the speed, and fills the engines until they evict, which estimates their memory. It cuts prompts down to fit the window. **It does not check the text.** `--decode-tokens-per-s` sets the pace that streams must keep. If the router ignores prefixes, no rate is called sustained.

## Other load tools

aiperf 0.13.0 and guidellm 0.8.1 replay Mooncake traces as streamed chat, but check no answers.

    aiperf profile -m stand-in --tokenizer HuggingFaceTB/SmolLM2-135M-Instruct --url URL \
      --endpoint-type chat --streaming --no-gpu-telemetry --ui none --use-server-token-count \
      --input-file trace.jsonl --custom-dataset-type mooncake_trace --fixed-schedule \
      --extra-inputs ignore_eos:true --workers-max 2 --record-processors 2

    guidellm run --backend kind=openai_http,target=URL --tokenizer kind=hf_auto,model=DIR \
      --profile kind=replay,time_scale=0.001 --constraint kind=max_duration,seconds=60 \
      --data kind=mooncake,source.kind=json_file,source.path=trace.jsonl \
      --output kind=json,path=out.json

aiperf sends nothing if it is given `--synthesis-speedup-ratio` with such a trace, or a local folder as its tokeniser. Scale the timestamps in the file instead, and name a model that has been downloaded whole. guidellm exits with 0 even if every request fails, so read `request_totals` in its output.

## Many generators

With `--affinity`, each of N generators sends every N-th conversation. For 180 s at 40,000 requests a second, each of eight needs about 25 s and 0.9 GB to make the requests, and 440 CPU-seconds to check them.

For several steps on one fleet, give each generator a list of rates and durations, and `--start-times FILE` in place of
`--only-step 1 --start-at`. It then prepares each step's requests in advance, and starts the step at the time on the file's next line.
The file may be a pipe, so that you can choose each time once the last step has ended. A blank line ends the run early, and
the line `sent` skips a step that an earlier run has sent. The line `warm` sends the warm-up, or later the requests that the last step left unanswered.
Give it before each time, or the step counts tokens as seen that the fleet has never computed.

Prompts are long, so a slow network may call for a generator on each router's host, with only that router as its `--url`.
List the other routers in `--spare-url`, and its requests go to them while its own is down.

## The benchmark

`bench/run sustained` starts a fresh cluster for each workload and seed, searches, and prints one table. `--quick` tries three fixed rates on 8 workers instead. With `QUILLPATH_BIN` set it builds nothing and needs only Python.

`--kill` kills that share of the workers 20 s into the step. It reports the refusals, and how long it took until every later second kept the limits on extra wait.
