# An engine that returned with more ranks gave tenants 403

**Found by** an independent test from field reports (by a model).

**How it showed.** An SGLang of one rank was restarted with two. Its bridge judged it unproven, and served one tenant only.

**Cause.** A bridge of one rank names none, so the trial's repeat went to the other rank and missed.

**Fix.** While the engine reports several ranks, such a bridge names the first. It reads them before it tries an engine that has returned.

**Test.** `test_an_engine_that_returns_with_more_ranks_still_serves_every_tenant`.

**Cost.** The new ranks idle until the bridge is restarted, which its log asks for.
