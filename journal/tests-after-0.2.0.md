# Independent tests of 0.2.0 and of its fixes

Each test was by a model that wrote none of the code that it tested. It ran the product's own programs, and gave each find a control without the trigger. Engines were scripted unless a row says live.

| Tested | What held | Finds |
|---|---|--:|
| 0.2.0: engines, cells and versions, in 40,705 requests and 532 faults | None of 34,050 answers and 1,373 embeddings was wrong, and no credit was stale | 17, all in cells |
| 0.2.0: the plug-in and clients' formats, on live vLLM and llama.cpp | None of 6,866 answers differed from a recompute, through 111 faults | 5 |
| 0.2.0: takeovers, secrets, stores and TLS | 4,137 answers through 21 rolling restarts | 11 |
| The fixes to stores, versions, links and formats | 3,531 requests through 27 faults | 7, with 4 regressions |
| The fixes to the ledger and keys | 4,357 streams while nodes rolled between 0.2.0 and this code | 9, with 6 regressions |
| The fixes to isolation, also live | Twelve keys had no hit on one prompt. Engines with default flags served when fresh, restarted and upgraded | 6, with 2 regressions |
| The fixes to cells and races, in 17,566 requests | No wrong answer and no leak | 7, all regressions |
| The check of seams and a probe of weights, on live vLLM | None of 778 cuts gave a differing answer | 2 regressions, both of the probe, which was left out |

**Every group of fixes had regressions, although each passed its own tests and scripts.** Most came from giving a missing fact its safe meaning, which then refused plain use. So a test of such a fix should begin with legal work.

Each fixed find has a page in [bugs/](bugs/README.md), and the README's known issues have the others.

## Open finds that have no page

| Find | Figures | Cause, by reading |
|---|---|---|
| `returning_cluster_hits_other_tenant` | On live llama.cpp, 69 of another tenant's 70 tokens hit | A history is tied to an address, and outlasts any time without a bridge. It needs a mark of the engine's process and counters |
| `old_router_vouches_for_used_engine` | The same, of a direct user's | The old router drops `has_history` from a cold bridge's note, which then passes for one of 0.2.0's |
| `purge_passes_lost_mixed_engine` | Exit 0 a second after the bridge's kill | No listing says that an engine may hold anyone's prompts |
| `fresh_engine_without_counters_is_refused` | Every request gets 503, where 0.2.0 served | No sign of use counts as used. Such a vLLM still counts its HTTP requests |
| `slow_metrics_refuse_tenants` | 8 of 8 got 429, where 0.2.0 answered | A failed reading of the start time is not shared, so each request waits 5 s for its own |
| `barred_engine_looks_healthy` | `status` says Healthy | Routers' advice does not cover it |
| `two_cut_links_refuse_beside_idle_engine` | 429 after 12.3 s, where 0.2.0 answered in 7 s | It is the price of [stopping killers](bugs/killer_of_bridges.md): any bridge that is lost with the request counts against it. The fix stays, since a killer took whole fleets down |
| `absent_disk_looks_healthy` | Still credited after 20 s | `store/src/files.rs` only logs the absence |
| `handover_gives_away_reserved_seat` | The quiet tenant gets 429 | A bridge's heir is not told that the engine is shared, so it keeps no reserve |
| `expired_certificate_looks_healthy` | A restarted worker cannot join | Certificates are read once |
| `full_disk_stops_upgraded_store` | The store does not serve | It waits until it has written `ledger.old.json` |
| `codex_demands_are_dropped` | 200 with no search | `prompt/src/formats/responses/tools.rs` takes any `external_web_access` for the routine search |

## Not traced

- The last record had 19 breaches with no known cause: 8 log lines that did not match around paused routers, 5 refusals during overlapping faults, 3 unstreamed waits of up to 13.8 s, a refusal just under a limit, a request's own work counted as cached, and 121 requests under a limit of 120 after all routers were killed.
- On 0.2.0, overlapping faults of cells gave waits of 10.8 and 11.8 s, and a moved Responses stream was silent for 17 s.
- The fault check on cells passed one run of four, on a busy machine. At 80% load it refused 1,303 requests with room.
- A router of 0.2.0 that takes `share v2=unset` loses v2's promotion in every cell.
- A final answer's schema is not checked through anchors, escaped references or a root `anyOf`.
- At one router that is short of memory, batch work got 12 to 21 of 40 answers while interactive work waited.
- A store whose folder is deleted while it runs does not make it again. A backup of a store with `new-disk`, restored to an empty folder, takes no engine's blocks.
- The plug-in does not decline `--enable-return-routed-experts`.
- With Hermes's parser, a streamed `tool_search` call with invalid JSON became a finished `{}`, and a stop string within an unstreamed call gave its markup as text.
- `QUILLPATH_MODEL_ALIAS='a=x,b=y'` is read as one alias. On 0.2.0, a router could not restart once its last tenant had been removed.
