# A new bridge beside an old plug-in barred every tenant

**Found by** an independent test of the fixes to the salt trial (by a model).

**How it showed.** With a live vLLM that still ran the last release's plug-in, the engine was `backed` and every tenant with a key got 403.

**Cause.** The engine has a connector, and only the new plug-in can say that it is the only one.

**Fix.** While an old plug-in is connected to the bridge, the engine counts as one that does not say what lies behind it, and gets the longer trial. A plug-in now gives
its version when it declines too, so that a new one beside a second connector is not taken for an old one. An old one that connects late, after reading its weights,
brings a new trial.

**Test.** The case `--old-plugin` of `test_an_untested_engine_is_declined_by_name_and_serves_as_before`.

**Cost.** Until the engine is upgraded, a second connector beside the old plug-in is found only by trial, with the limits in
[late_cache_passes_salt_trial](late_cache_passes_salt_trial.md).

**Undone.** No trial rules a second connector out, so such an engine [is `backed` again](../sharing-an-engine.md) until it is upgraded or vouched for. `test_an_engine_whose_plug_in_may_not_be_alone_serves_one_tenant` shows that.
