# A busy llama.cpp that embeds turned every tenant away

**Found by** an independent test (by a model) of the fixes after 0.3.0, on scripted engines. No release had it.

**How it showed.** Under one steady client, a llama.cpp with no owner gave everybody a 403 for about 5 s in every 13.

**Cause.** Its pass is [now tried again](../strangers.md), by comparing a new prompt's time with a repeat's. Each new prompt waited behind the client's batch, and each repeat fell in its pause. That looked like a cache.

**Fix.** Times show a cache only if one of the new prompts had no client's job beside it. Otherwise the trial decides nothing. A hit that the engine reports still ends the pass.

**Cost.** If a proxy swaps in an engine that caches, hides its hits and shows the same `/props`, a routine trial finds that only at a quiet moment. Requests that bypass this bridge can still blur the times.

**Test.** `test_a_trial_that_waits_behind_clients_turns_nobody_away`.
