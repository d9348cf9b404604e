# The documents disagreed in 24 places

**Found by** an independent reading of all the documents (by a model), which listed their promises.

**Cause.** Each page was written with its own feature, and stated a rule without the exceptions that later features brought.

**Fix.** Each place was compared with the code.

| Subject | Settled by |
|---|---|
| Replacing all keys, when a tenant counts as removed, fields that could change an answer, predictions that failed requests | Fixes to the product, which have files of their own |
| A router's own limits as a reason to refuse, keep-alives before the first token, which engine failures give 502, what a key covers, the cap on `Retry-After`, the arbiters' counts, caches behind an engine, the default tenant's salts, 401 without a tenants file, who refuses a store's size, the class of an unread stream, routers' folders in Kubernetes | The page that was too general now has the condition |
| The default store's share of memory | The changelog said a quarter, and now records the change to half |
| The manifest for engines | It has the vLLM that was tried, and `--engine-seats` |
| Anthropic's form of errors under `/v1/messages`, Codex's own search and grammars, bounds on parsing below 16 MiB, and writes that are queued at a kill | Kept as they are, and stated where they apply. Anthropic's SDKs need the first, Codex works only with the second, the third protects other tenants, and the last were never confirmed |

The plug-in's page now also says which releases of vLLM it declines.

**Test.** `test_the_manifest_for_engines_does_what_their_page_asks_for`. Prose has none.

**Cost.** None.
