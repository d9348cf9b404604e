# Without `--tokenizer`, nobody noticed what an engine's template left out

**Found by** an earlier check (by a model).

**How it showed.** An engine's template had no place for a system message. A Messages request with one got status 200.

**Cause.** The check needs the template, and only `--tokenizer` gives routers that.

**Fix.** Such a router asks the bridge to check. The bridge has its engine render the chat with a mark in place of each text, each call and the tools, and refuses the request if one is missing. vLLM does that with `/tokenize` and `/detokenize`, and llama.cpp with `/apply-template`.

If the text beside a call is missing, the chat is rendered again up to that call's results. A template that prints it then takes it for reasoning, and may drop it. That second chat has no reasoning: gpt-oss has one place for both, and an independent test of clients (by a model) found its ordinary turns refused while it had. An engine that is too busy to render is treated as if it had said so of the request.

**Test.** `test_a_text_that_the_engines_template_drops_is_noticed_without_a_tokenizer` and the three after it.

**Cost.** Two short calls to the engine for each converted request, or one on llama.cpp. Requests that a router with the template would have fitted to it are refused.

**On an engine that renders no chats,** the bridge compares the prompt's count in two small chats of its own, which differ in the length of one part. It tries each of nine kinds of part once for each run of the engine, at two steps each.
That was first only for SGLang, and is now also for vLLM, llama.cpp and a server that gives no name. `test_what_an_engine_leaves_out_is_noticed_from_its_counts` shows it. No live engine was tried, as current ones render.
Any other server may only estimate its counts, or take a trial for a client's request. It gets a 400 for all but plain questions and answers, unless its bridge has `--trust-template`.

**What stays.** The counts miss a loss that depends on a part's place or words, and show nothing if they do not follow the prompt. `test_a_dropped_text_is_noticed_on_an_engine_that_renders_no_chats` is expected to fail.

**Tried.** A build gave that 400 on every engine that renders no chats, and deleted the counts. That leaves nothing unchecked, but it also refused every agent on an older SGLang or behind a proxy, and on the scripted engines
of the independent tests, which have to pass as they are. To go back to it, drop the test of `is_foreign` in the bridge's `objection`.

**No general fix is possible.** Take two engines that render no chats and whose counts do not follow the prompt, of which one prints a system message. They differ only in what the model writes, which proves nothing, and one must be served and the other refused. `--tokenizer` tells them apart.

**Other ways.** Always passing the system message as the user's would change the prompt of every sound template.

**Live.** Eleven kinds of chat ran through vLLM 0.32.0 with three templates, and llama.cpp with twelve. Qwen3's, GLM's and Gemma 4's refused none. SmolLM2's drops tools and calls, Llama 3.1's and Mistral Nemo's the text beside a call, and gpt-oss's on llama.cpp a second call.
