# The bridge misread valid streams and errors

**Found by** an earlier independent check of engines (by a model), in four ways, and a test from field reports in a fifth.

| How it showed | Cause | Fix |
|---|---|---|
| A stream with CRLF, or an `id` before its data, lost its answer | Events were cut at two LFs, and had to begin with `data:` | A parser of lines and fields. Events are passed on in one form |
| A failure just after vLLM's empty first chunk reached the client, beside an idle engine | That chunk counted as the first token | Messages that say nothing are held back until a token, a keep-alive, or 5 s |
| SGLang's 503 for a request that it cannot serve was tried 39 times, and its reason lost | Every 503 meant "full" | Four tries, on other engines first and then after 0.5, 2 and 4 s. The client then gets the engine's reason |
| Two aborts gave 502 | An abort counted as a failure | It counts as a 503 |
| A client heard nothing during a prompt of 25 s | Keep-alives were dropped until the first token | They pass once the prompt has been computed for 10 s, and while it still is |

**Test.** `tests/bridges/test_engine_streams.py`, and the parser's own, which cuts each framing at every length.

**Cost.** A stream whose first tokens a parser hides gets its status up to 5 s later. An engine's only 503 costs 0.5 s if there is no other engine.

**Rejected.** Holding the empty chunk until a token comes would leave a client with no status during hidden reasoning. Passing keep-alives at any time would keep a request in a hung scheduler for ever, since they come from the HTTP server.
