# A bridge logged the prompt that an engine's error quoted

**Found by** an independent test of tenants (by a model).

**How it showed.** llama.cpp answers a malformed tool call with status 500 and the call's text. A password in its arguments appeared in the bridge's log.

**Cause.** The bridge logged the first 300 bytes of an engine's error.

**Fix.** It logs the status alone. No field of an error is safe, since the engine chooses what goes there. The client still gets the whole error.

**Test.** `test_a_prompt_that_an_engines_error_quotes_is_not_logged`.

**Cost.** The reason for an error must be read in the engine's own log.
