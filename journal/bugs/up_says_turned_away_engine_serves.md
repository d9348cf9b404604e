# `up` lists a turned-away engine as serving

**Found by** an independent test (by a model).

**Cause.** Its summary is the bridge's view, and only routers know that they have turned an engine away.

**Fix.** `up` already asked each router which workers are misconfigured, to warn of them. It now puts that answer in the engine's line, also if the worker is one of its data-parallel ranks.

**Test.** `test_up_does_not_say_that_a_turned_away_engine_serves_beside_another`.
