# A purge was confirmed while a leaky engine held the prompts

**Found by** an independent test (by a model).

**How it showed.** An engine that ignored salts had served two tenants. A purge of the second exited with 0.

**Cause.** A bridge could name only one tenant that its engine cannot forget.

**Fix.** It can also say "anyone's", and does so for such an engine that has mixed tenants or has no known history. A router of 0.2.0 passes over that message, so the bridge stays pending there.

**Test.** `test_an_engine_that_has_mixed_tenants_confirms_no_purge`.

**Cost.** Every purge fails until that engine is emptied.
