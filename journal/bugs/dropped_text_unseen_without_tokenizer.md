# Without `--tokenizer`, nobody noticed what an engine's template left out

**Found by** an earlier check (by a model).

**How it showed.** An engine's template had no place for a system message. A Messages request with one got status 200.

**Cause.** The check needs the template, and only `--tokenizer` gives routers that.

**Fix.** Such a router asks the bridge to check. The bridge has its engine render the chat with a mark in place of each text, each call and the tools, and refuses the request if one is missing. vLLM does that with `/tokenize` and `/detokenize`, and llama.cpp with `/apply-template`.

If the text beside a call is missing, the chat is rendered again up to that call's results. A template that prints it then takes it for reasoning, and may drop it. That second chat has no reasoning: gpt-oss has one place for both, and an independent test of clients (by a model) found its ordinary turns refused while it had. An engine that is too busy to render is treated as if it had said so of the request.

**Test.** `test_a_text_that_the_engines_template_drops_is_noticed_without_a_tokenizer` and the three after it.

**Cost.** Two short calls to the engine for each converted request, or one on llama.cpp. Requests that a router with the template would have fitted to it are refused.

**On an SGLang that renders no chats,** the bridge compares the prompt's count in two small chats of its own, which differ in the length of one part. It tries each of seven kinds of part once for each run of the engine, at two steps each.
`test_what_sglang_leaves_out_is_noticed_from_its_counts` shows that. No live SGLang was tried.

**What stays.** Any other engine that renders no chats, or fails to with 400 or 500, is not checked, since nothing says that it keeps such trials apart from clients' requests. The counts miss a loss that depends on a part's place or words. `test_a_dropped_text_is_noticed_on_an_engine_that_renders_no_chats` is expected to fail. vLLM answers gpt-oss through Harmony's library but renders it with the template, so that rendering is ignored.

**Tried.** A build made the trials of counts on every kind of engine. The test above still failed, since its engine counts 20 tokens for any chat. It was not kept: an unknown server that estimates its counts from the messages' text alone would have every request with tools refused.

**No general fix is possible.** Take two engines that render no chats and whose counts do not follow the prompt, of which one prints a system message. They differ only in what the model writes, which proves nothing, and one must be served and the other refused. `--tokenizer` tells them apart.

**Other ways.** Always passing the system message as the user's would change the prompt of every sound template.

**Live.** Eleven kinds of chat ran through vLLM 0.32.0 with three templates, and llama.cpp with twelve. Qwen3's, GLM's and Gemma 4's refused none. SmolLM2's drops tools and calls, Llama 3.1's and Mistral Nemo's the text beside a call, and gpt-oss's on llama.cpp a second call.
