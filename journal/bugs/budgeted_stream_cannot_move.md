# A stream with a thinking budget cannot move past older engines (open)

**Found by** an independent test (by a model) of the [refusal of budgets](thinking_budget_changes_others.md), which caused it. That stays, since the bug before it changed other tenants' answers.

**How it shows.** One vLLM is 0.34 and two or more are older. A stream's connection to the new one breaks. It is offered about 180 times in 9.3 s, and ends with `engine_lost`. In such a fleet, one 503 from the new engine also reaches the client as a 400.

**Cause,** by reading. `steer` in routing/src/request/moving.rs remembers no engine that has declined, and `declined` in engine.rs goes by the last reply alone.

**A fix,** untried. Have an engine's offer say whether it takes budgets, so that routers ask no other.

**Test.** None yet.
