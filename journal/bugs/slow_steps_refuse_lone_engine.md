# A salt trial's long prompt gets requests refused at a very slow engine (open)

**Found by** an independent test of the fixes for stalls (by a model). 9bb35fe, whose trial had 600 tokens, does not have it.

**How it shows.** The only engine slows to under 1,000 tokens a second. The bridge sends it a prompt of 9,600 tokens, and the four streams behind that get 429.

**Cause.** An engine that does not say what cache lies behind it is tried again and again with a long prompt. Its length is chosen once, by the engine's speed at the start, and it is sent whole, busy or not.

**Not tried.** Sending it in slices. Shortening it or putting it off would let a leak go unnoticed, which is worse than a refusal.

**Test.** `test_a_salt_trial_gets_no_request_refused_at_an_engine_that_has_slowed_down` is expected to fail.
