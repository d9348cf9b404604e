# Whose tokeniser a folder is

**The problem.** `--tokenizer` applied to every model. With two models, `status` advised it for one, and `/tokenize` then gave that model's ids for the other: [21 of 21 were wrong](bugs/advice_gives_other_model_wrong_tokens.md).
Nothing compared a folder with its engine. And users had to fetch and name a folder that the engine on the same host had already loaded.

**The decision.** Each run of an engine tokenises a text, a chat and a chat with tools, and its bridge offers the three hashes with the path that the engine names. A router chooses among its folders by those, for each request.

| Option | Verdict |
|---|---|
| Only correct the advice | The flag would stay a trap |
| Compare a text alone | Models of one family share a vocabulary and differ in their templates. A router fits requests to the template, so a wrong one changes what the model reads |
| Demand all three of a folder that is named for the model | An engine's `--chat-template` would then cost the exact keys of completions too. The bridge already checks that the engine's template drops nothing |
| Have the bridge send the files to routers | It would help routers on other hosts, but the chart's bridges do not share their engines' disks either. Not built |
| Download the repository that the engine names | A router would reach the network unasked. It reads Hugging Face's cache instead |

## Counts come from the engine

A sample can show that two tokenisers differ, and never that they agree. With SmolLM2's own files, digits after white space come to other ids than vLLM's. So `/tokenize` and the other counts now go to the engine whenever it can tell, even if the router has the folder.
That costs the engine's front end one tokenisation for each count. The sample leaves such digits out on purpose: they would disqualify a folder that is right for nearly all keys.

## What had to change with it

A model's tokeniser can now change while a router runs. The memo and the remembered histories were keyed by model, which had implied the tokeniser. Both now cover its digest, and so all tokenisers share one memo instead of dividing the memory.

Some templates print the date, so a sample has the day on which it was taken.

**Left.** An engine that cannot tokenise confirms nothing. `--model-tokenizer` is then the operator's word, and so is `--tokenizer` while the cluster has had one model of engines.

**Tests.** `tests/api/test_tokenizers.py`. Before the change all thirteen failed, eight of them with wrong ids or advice. [One window](one-window.md#what-was-run) has the live run.
