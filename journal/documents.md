# Making the documents agree

An independent reading of 0.2.0's documents (by a model) listed 27 contradictions, as D-numbers, and 37 places where a promise had been dropped or narrowed, as N-numbers. This page says how each was settled.
"The specification" is the one that the project was built to. [An earlier reading](bugs/documents_disagree.md) had found 24.

## Contradictions

| | What disagreed | Settled by |
|---|---|---|
| D3 | An accepted answer goes ahead of all new work, yet a restarted stream is in the last class | A bug, [shown below](#bugs-that-stood-as-limits). Such a stream now keeps its tenant's class. The promise stays, and what is left is the known issue `slow_reader_is_cut_behind_new_work` |
| D4 | One byte-identical answer, also from real engines | The README says beside the promises that engines' answers are not byte-identical. Cut streams are known issues |
| D5 | Every breach is a known issue, yet some stood only as limits | Those twelve are known issues again, or fixed. The promises' page now has limits and breaches apart |
| D7 | A prediction never fails a request | The promise is written down again. `quick_prompt_holds_others` is a known issue. A slow adapter is [fixed](bugs/slow_adapter_is_refused.md) from its third prompt on, and the rest is shown below |
| D9 | Nothing is left out that could change an answer, yet Codex's search and grammars are, and efforts and roles change | The first was [a bug, since fixed](bugs/codex_demands_are_dropped.md). The second is no omission, since the part reaches the model in the form that its template takes. The API's page says both beside the rule |
| D13 | Stored blocks are never lost to a restart or another's purge | The store's page defines a stored block as one on disk, which a queued write is not. It names the two things that only an operator causes: a smaller size, and `--purge-unowned` |
| D16 | Any body up to 16 MiB is served, yet parsing has limits, and engines get no more | Kept, since those limits protect other tenants. The table of errors names both. 16 MiB is about five million tokens of code at three bytes each, though images can fill it sooner |
| D20 | Only secrets and the tenants file need a backup | The operations page says that purges and removals go if every folder is lost. An engine's cache [no longer passes on](bugs/engine_outlives_every_record.md) then |
| D23 | Every refusal has OpenAI's body, or Anthropic's under `/v1/messages` | Kept, since Anthropic's SDKs need theirs. The promise now says "its API's form" |
| D25 | Tenants hold even if every ledger is lost, but not in a new `--dir` | [Fixed](bugs/engine_outlives_every_record.md). Both pages point to what is still open |
| D26 | Credit ends within 5 s, but not on engines without events | The promise stays, and each page calls that a breach (`credit_without_events`). The README says so beside the promises, since its first command sets up such engines |
| D27 | Ten seconds, yet unstreamed requests wait for minutes | The engines' page lists these as breaches. `status` advises `--max-wait-s`, which is the operator's own choice of another limit |
| D28 | Two engines at most, or four | [Fixed](bugs/killer_of_bridges.md) |
| D29 | A quiet tenant is never refused, or is beside five floods, or fifty | The promise names no number. Five is what `cold_prompt_beside_several_floods` shows, and the headline is marked as an earlier scheduler's |
| D30 | Each release works beside the one before, yet 0.2.0 does not | The operations page says both. Upgrades from 0.2.0 [have been tested](tests-after-0.2.0.md) |
| D31 | Blocks stay in a cell, or are copied | The page's opening names the exception |
| D32 | A lost cell's requests begin again in time, yet were refused for 52 s | The page gives that figure, and `cut_cell_refuses` is a known issue |
| D33 | With two copies a lost store costs no hits | `--help` now says "on blocks that have been copied", and the page "on another host if there is one" |
| D34 | Ranks ran live, or did not | They did only in the plug-in's checks, as both pages now say |
| D35 | Digests cover the adapter, or no adapter's blocks move | None move |
| D36 | The chart's recipe for a removal closed no id | It now uses `tenant remove --keep-entry` |
| D37 | A rollback brings back no key, yet returns to old Secrets | [Fixed](bugs/chart_rollback_restores_keys.md), except for revisions of 0.2.0 |
| D38 | Whom an engine with one tenant serves | The engines' page lists all the cases |
| D39 | A figure for CPU with tokens that were too late | The benchmark's page says that it does not count |
| D40 | Sizing for a load that was never held | The table says that it is worked out, and the README that streamed chats were not held at that size |
| D41 | A bridge's Role | Both pages list the same four verbs |
| D42 | A dead link | Mended. A script found no other dead link or anchor in the README, the changelog, docs/ or the journal |

## Promises that were dropped or narrowed

| | What became of them |
|---|---|
| N1 to N3, N7, N8, N23, N27, N28, N34 to N36 | Each breach is fixed, or is a known issue. N7's miss at 85% of pinned memory has been seen only in the simulator |
| N4 | The engines' page says again that a slow llama.cpp failed the live check |
| N5 | The README has the aims, and says that they were missed |
| N6 | Written down again: shares follow weights, a busy tenant hardly delays a quiet one's hit, shorter jobs starve no job, and no prediction refuses. Quiet tenants' place in congestion and reserved slots in queues described rules that [were replaced](admission.md) |
| N9, N16 | Fixed: [the flood's start](bugs/quiet_refused_as_engine_flood_begins.md), and the last token's wait. Other tokens' 0.1 s is the price of batches, and has a flag |
| N10, N13 to N15, N19, N20, N24 to N26, N29 to N31, N37 | Changes of design, or a fix's cost. Each is stated on its page |
| N11 | Written down again: the file is looked at four times a second, and errors name the line and print no key. Three bad files were tried |
| N12 | A missing file and a stale mount are fixed, and a late purge is a known issue. A purge cannot outlast the loss of every node that knew of it, which stays a limit |
| N17 | No bug. Other weights or a smaller window would give another answer, so such an engine is no room. The promise now says so |
| N18 | Credit for overwritten records is `credit_on_a_damaged_store`. Bytes with neither head nor tag are damage, and may be the purged tenant's |
| N21 | No bug. A tool that is added later changes the start of the prompt, which no cache can keep |
| N22 | The prompts' page says that the memo holds text |
| N32 | The demo took 42 s on one core. Its time is no promise, and was left out |
| N33 | Cut streams and refusals are known issues, and a purge now waits for a cell that is cut off. A partition multiplies limits for [the reason](bugs/sudden_delay_splits_limit.md) that a sudden delay does |

Four sentences had become weaker than in 0.2.0:

| Sentence | Now |
|---|---|
| A quiet tenant is refused beside "five or more" floods | The promise has no exception, and points to the known issue |
| A router that wakes waits 9.3 s for its workers | That is within the ten seconds, as the page now says. The changelog names the fix and its cost |
| A moved stream waits for an adapter's turn | Listed as a breach of the ten seconds. The changelog names the fix and its cost |
| A store's plain stop exits with 0 and blocks left | 0.2.0 did too, and it is the known issue `handover_stops_early`. The pages say when, and that `node retire` is the way to remove a store |

## Bugs that stood as limits

Both were shown on 6c33c7f8. The first has since been [partly fixed](bugs/slow_reader_is_cut_behind_new_work.md), and no fix of the second was tried.

- **A slow reader's stream is cut behind new work** ([since fixed in part](bugs/slow_reader_is_cut_behind_new_work.md)). One light worker of 3,000 blocks had eight closed loops of cold prompts from another tenant. A client stopped reading for 26 s, so its job was cancelled. It restarted in the last class, got no token for 9.3 s, and ended in an error while 34 new requests were accepted. That happened in two runs of two. It finished without the pause, and also with the default memory, which kept its prompt.
- **A slow adapter's first prompt is refused.** A scripted engine took 12 s for it in one step, and it got a 429 after 9.3 s though nothing else ran. That was one run.

Two more were stated as breaches. Credit under `--let-engine-idle` was not run again. A quiet tenant beside endless answers [is still refused](bugs/uncounted_seats_all_fill.md) on an engine whose seats cannot be counted.

## What was compared

Both releases' `--help`, the chart's templates and schema, and the folders of one `up` that went from 0.2.0 to this code, back and forward again. Its stored prompt hit each time. The changelog's steps were also checked against the cost that each bug's page records.
Flags, metrics, error codes and paths in the documents were looked up in the program or its source. That found two codes which the API's page lacked. Engines' own flags were not checked against the engines, and no figure was measured again.

## Cutting the manual

The manual had grown too long and dense for a newcomer. These are counts by `wc -w`, at 6ec8b53f and after the cut:

| | Before | After |
|---|--:|--:|
| The README and docs/, without the two below | 52,500 | 31,100 |
| docs/benchmarks/ | 12,800 | 4,200 |
| docs/flags.md, which is generated from `--help` | 8,000 | 8,000 |

**The method.** Each page was rewritten by leaving things out: repetition, what `--help` or an error message says, mechanisms and old figures. Mechanisms moved to the files `details-of-*.md`, and figures to results/.
A second reader (a model) then compared each old page with the new, sentence by sentence. It asked whether a user would lose data, leak, break a program or be misled without the statement. It did not compare the benchmarks' pages, and ran no example.

**What had to be put back.** It made about 60 edits. A few were corrections from independent tests (by a model), one was the advice on routers below, and the rest restored a statement or its condition. The five promises' page had lost nothing. These mattered most:

| Page | What the cut had done |
|---|---|
| Store | It read as if `migrate` were the cure for another cluster's folder too. It is only for one with no stamp |
| Cells | It no longer said that a request leaves its region if only another has the version or engine that it needs |
| Tenants | It no longer said that no other edit counts while the file has a mistake |
| Prompts | It no longer said that the memo holds text, which N22 above had already put back once |
| Kubernetes | Bridges could list only "the engines' pods". They can list every pod in that namespace |
| Operations | It no longer said that `prune` erases in all cells, or that `up` overrules a model's definition |
| README | It had lost the missed aims beside other routers, which N5 had put back once |

Most losses were a dropped condition within a sentence that survived. The full lists of what engines cannot honour, and of how chats are fitted to templates, stay in the journal.

The advice to use three to seven large routers rests on [runs on one machine](many-cores.md#all-together). [The runs at full size](where-the-time-goes.md) agree that each router has a fixed cost, there nearly a core, but all had small routers. The page now says both.
