# A thinking budget got a 400 beside an engine that could take it

**Found by** an independent test (by a model) of the fixes after 0.3.0, on scripted engines. No release had it.

**How it showed.** With three idle vLLM 0.33 and one 0.34, 17 of 30 requests with a budget got a 400.

**Cause.** A bridge reported [its refusal](thinking_budget_changes_others.md) as an engine's error. Such a request may be what breaks engines, so a router tries only one more.

**Fix.** The bridge declines the job, so the router asks each other engine. It gives the 400 as soon as none is left, with none of the pauses that follow a 503.

**What remains.** If every engine that could take the budget is too full to be asked, the client gets the 400 and not a 429. Putting the fact in a bridge's offer would mend that, and save the tour.

**Cost.** If no engine takes budgets, each bridge is sent the request once. A router of 0.3.0 also pauses, for up to 6.5 s.

**Test.** `test_a_budget_finds_the_one_engine_that_can_take_it` and `test_an_engine_that_cannot_take_a_budget_is_asked_only_once`.
