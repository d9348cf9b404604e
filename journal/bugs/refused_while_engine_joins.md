# A tenant got a 403 just after an engine for it had joined

**Found by** one failure of `test_an_engine_that_ignores_salts_serves_its_one_tenant`.

**Cause.** A router counted only engines that were up when it judged that all were reserved for others. A bridge is ready as soon as its trial ends, a moment before its report arrives. The same final 403 came during any trial.

**Fix.** Every linked engine counts, so the request waits, and at worst gets a refusal that can be retried. A verdict is also reported at once.

**Test.** `test_no_tenant_is_refused_for_good_while_an_engine_for_it_is_on_trial`.

**Cost.** A stranger waits for an engine's first trial before it gets its 403.
