# Requests were refused just as their version fell silent

**Found by** an independent test of clients and connectors (by a model).

**How it showed.** When a version's only bridge was paused, requests of the first 0.6 s got 503 after about 2 s. Later ones waited and were answered.

**Cause.** A request waited only if its version was already [quiet](slow_step_changes_weights.md), which it is 0.4 s after its lease lapses.

**Fix.** It waits whenever another version could take it at the last moment.

**Test.** `test_a_request_that_comes_as_its_version_falls_silent_waits_for_it`.

**Cost.** One more look through the model's versions for each request that has one.
