# A full engine that fell silent for 2 s gave every tenant 403

**Found by** an independent test of clients and connectors (by a model).

**How it showed.** Its new trial proved nothing, since it evicted each prompt at once. As it had served several tenants, it then served nobody.

**Cause.** A trial after a silence forgets the earlier pass, because the process may be another.

**Fix.** For an engine that has served several tenants, such a trial is repeated until it proves something. Requests wait or are told to retry.

**Test.** `test_a_full_engine_that_falls_silent_for_a_moment_keeps_its_tenants`.

**Cost.** An engine that is replaced unseen by one without hit counts stays `pending` until its bridge is restarted. The log says why.
