# A router that boots with a fast clock forgets what was spent through it (open)

**Found by** an independent test (by a model). 0.3.0 has it too.

**How it shows.** A router's host boots with its clock past midnight, which is mended a second later. Budgets that were spent through that router are served again, though its peer has the counts.

**Cause,** by reading. The clock of the router's earlier run is guessed from the wall clock, and nothing corrects it. So the counts that the peer sends again expire at once.

**A fix,** untried. Let a peer's replica replace a clock that was only guessed.

**Test.** None yet.
