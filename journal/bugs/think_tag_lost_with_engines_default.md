# Reasoning lost its `<think>` if the engine thinks by default

**Found by** an independent test (by a model) of the fixes after 0.3.0, on scripted engines. No release had it.

**How it showed.** A vLLM with no reasoning parser had `--default-chat-template-kwargs '{"thinking": true}'`, and routers had the model's own folder. The answer was `Hm.</think>It is 4.`, with no opening tag.

**Cause.** [An earlier fix](plain_answer_gains_think_tag.md) believed the router's rendering, though the bridge had seen the engine open a thought where the router's template opens none.

**Fix.** A router tries the bridge's three probes on its own template, once. It drops a tag only for engines whose finding holds for that template too. For others it infers the tag, as 0.3.0 did.

**Cost.** Such an engine can give a stray tag again, as if routers had no tokeniser.

**Test.** `test_an_answer_keeps_the_tag_that_its_engines_own_default_opens`.
