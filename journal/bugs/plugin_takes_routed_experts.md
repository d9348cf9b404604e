# The plug-in does not decline `--enable-return-routed-experts`

**Found by** an independent test (by a model), as a lead. It has not been shown on a live engine.

**Cause.** With that flag vLLM 0.32 keeps each token's experts in a store of its own, by block. A block that the plug-in loads from elsewhere has no entry there, and by vLLM's source a missing entry raises an error in its worker. vLLM refuses only its own connectors for split prefill, by name.

**Fix.** The plug-in declines such an engine, which then serves as it does without it.

**Test.** `test_an_untested_engine_is_declined_by_name_and_serves_as_before`.
