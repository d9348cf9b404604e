# Tests of the file, drains and the request's story

An independent test (by a model) did a platform engineer's jobs with stand-ins and scripted engines. It read the manual first, and then the changes.

## Found and fixed

| Find | Cause | Fix |
|---|---|---|
| One edit replaced an engine and set `weights-version` to v2. The new engine answered requests for v1 | The list was applied, and the other key only drew a warning | While a key that reaches the bridge awaits a restart, no engine changes. Refusing every edit that needs a restart would let a router's key freeze the list |
| While an engine passed between two bridges, `drain` of its new name exited with 0 and an answer was still running. Its URL was refused as ambiguous | The order covered the group's id, but the wait covered only the name | Both cover every worker with that id |
| A forwarded request took 403 ms. `quillpath request` explained 1.4 ms, and blamed the worker | The total counts from the first router, and the stages from the last | It prints the difference as a stage. The log's line is unchanged |
| A moved answer was "answered by" the worker that had died, and a drain was "a worker was too slow" | The line's worker is the first, and a drain counts as `slow` | Words only. `slow` is also a metric's label |
| The prompt box said only that a model is unknown, though another cell served it | Errors lacked the note that other cells were not asked | They have it |

## Left

- `--undo` fails for an engine that is not linked, unless it is given the name of a worker of one rank and no group. It works once the engine is back.
- `check` prints an engine's URL as it is written, with any password. Bridges ignore that part.
- In cells, a try that was given up is logged as `cancelled`, as if its client had left.

## The group's id now covers the host

Only drains and the census's witnesses use it. An engine's record of its owner has its own key, which covered the host already.
By reading, a loopback engine's drain does not follow it to a bridge with another host name, such as a container that is made again.

## What held

- Drains under six streams: of the only engine, of both of two, of two of three, and of the only one that could finish a moved stream. Every answer was whole and right.
- Either side of a split, on both kinds of engine, and a cell's only worker. No request failed.
- A router that was killed or paused, a router that lost the worker, and a cell that was cut off: each gave 1. With another router cut off from the worker, it gave 0 only after the worker's job had ended.
- A drained worker and a drained bridge were each killed eight times under load, and got none of 5,018 requests. A drain outlasted a Helm upgrade that replaced every pod.
- Stages added up to the total for queued, late, refused and abandoned requests. No line had a prompt or a key.
- With one of three cells overloaded, clients saw 99.6% refused, and so did another cell's page.
- Every folder in tests/releases still opens.

Not tried: a network that enforces policies, Grafana, and `$(QUILLPATH_NAME)` in the log's path, which the stand-in for the kubelet does not expand.

## From the manual alone

A second independent test (by a model) did the same jobs at 5f42be19, and read no code until it had done them all. It had three llama.cpp servers with SmolLM2-135M, oidc-provider 9.13, OpenAI's and Anthropic's SDKs, Prometheus and Chromium. Cells and the 500 people had stand-ins. Every job could be done. It saw no leak, wrong answer or loss.

| Find | Cause | Fix |
|---|---|---|
| `QuillpathEngineMispredicted` was pending for every healthy llama.cpp after some 70 chats | Routers had no tokeniser, which is optional, and the bridge compared their guesses with the engine's counts. The rules' test has only made-up series | Guesses are not compared. Leaving `prompt_length` out of the rule would have hidden a wrong template too. A tokeniser that the engine belies is not used, so now only `status` names it |
| A provider's outage had no metric or alert, though it shuts everyone out after a day | It was only a notice | `quillpath_unreached_providers`, and an alert |
| A cell lost the only workers of a model, and said "degraded" and that requests go to other cells | Any live cell counted as able to take them | It is an outage unless such a cell serves that model |
| A cell that refused 38% was `live`, beside that figure | Only an outage replaced the state | `refusing`, from 1% |
| `quillpath request` did not say who had sent the request | | It names the person |

The manual lacked that `cell drain` must go to the cell's own router, that an owned llama.cpp answers 403 between an edit of the keys and `tenant keep`, and what `check` does not try.

Left:

- A llama.cpp with no owner raises `QuillpathEngineNotIsolating`. That is meant, since it computes every prompt whole.
- In that 403 the advice is to empty the engine's caches. `status` gives the right one, but says "healthy".
- Tokens that cannot be checked during a provider's outage count as `no_worker`, so `status` blames the workers before it names the provider. Three such requests at a quiet router made its verdict an outage (`unchecked_tokens_blame_workers`).
- A cell says "healthy" while the cell to which it forwards refuses under half of the requests.
- `check up` passes a tokeniser's folder, an engines' key file and a log's folder that do not exist. It gives no line for an engine that is listed twice.
- A mistake in a running `up`'s file is only in its log. `tenant rotate --drop-old` counts a provider as an unnamed key.

| Tried | Outcome |
|---|---|
| 500 people with 5 requests a minute sent 7 each, over two routers | Each got exactly 5 answers, and `usage` agreed |
| Ten bad tokens and keys, among them expired, foreign, unsigned and altered ones | 401, with the reason |
| A new signing key, and a withdrawn one | The first worked at once. The second stopped 59 to 63 s later |
| The provider down, and all nodes restarted | Known keys worked, an unknown one got 503, and a day's budget stayed spent |
| Engines added, removed, drained and put back, and a broken file, under two streaming clients | 68 of 68 answers were whole |
| 26 rewritten forms of the configuration file, and 18 of a tenants file with people, at a running router | None was misread. Eight were refused: bare carriage returns, a Markdown fence, an empty file, an empty value and a no-break space |
| The chart with the log, traces, volumes, policy, rules and dashboard | It renders, and `promtool` accepts the rules. It was not installed |
| A drained cell that refused 81%, one without workers, and one that was stopped | The pages and `status` said `outage`, `down` and `lost` |
| 5,000 lines pasted into the prompt box and deleted | 0.16 and 0.05 s |

A wrong guess: the box seemed to freeze for 30 s. That was Playwright's `fill`, which does not paste.
