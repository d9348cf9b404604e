# Without `--tokenizer`, nobody noticed what an engine's template left out

**Found by** an earlier check (by a model).

**How it showed.** An engine's template had no place for a system message. A Messages request with one got status 200.

**Cause.** The check needs the template, and only `--tokenizer` gives routers that.

**Fix.** Such a router asks the bridge to check. The bridge has its engine render the chat with a mark in place of each text, each call and the tools, and refuses the request if one is missing. vLLM does that with `/tokenize` and `/detokenize`, and llama.cpp with `/apply-template`.

If the text beside a call is missing, the chat is rendered again up to that call's results. A template that prints it then takes it for reasoning, and may drop it. That second chat has no reasoning: gpt-oss has one place for both, and an independent test of clients (by a model) found its ordinary turns refused while it had. An engine that is too busy to render, or fails to, is treated as if it had said so of the request. Its 500 was once taken to mean that it renders no chats, which gave a 400 that no client retries.

**Test.** `test_a_text_that_the_engines_template_drops_is_noticed_without_a_tokenizer` and the three after it.

**Cost.** Two short calls to the engine for each converted request, or one on llama.cpp. Requests that a router with the template would have fitted to it are refused.

**An engine that renders no chats** gets only plain questions and answers. Anything else gets a 400 that names `--tokenizer` and `--trust-template`.
`test_an_engine_that_renders_no_chats_gets_only_what_every_template_prints` shows it. Current vLLM, SGLang and llama.cpp all render, so this meets older releases, proxies and scripted engines.

**Tried and removed.** The bridge compared the prompt's count in pairs of small chats that differed in the length of one part, for nine kinds of part. That missed any loss which depends on a part's place or words,
and every loss if the counts did not follow the prompt. Two such engines, of which one prints a system message, differ only in what the model writes, so no trial can tell them apart. It had been kept because refusing
also stops scripted engines. Those are now vouched for with `QUILLPATH_TRUST_TEMPLATE=true`. The commit "Refuse what an engine that renders no chats may leave out" deleted it.

**Other ways.** Always passing the system message as the user's would change the prompt of every sound template.

**Live.** Eleven kinds of chat ran through vLLM 0.32.0 with three templates, and llama.cpp with twelve. Qwen3's, GLM's and Gemma 4's refused none. SmolLM2's drops tools and calls, Llama 3.1's and Mistral Nemo's the text beside a call, and gpt-oss's on llama.cpp a second call.
