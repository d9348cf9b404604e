# llama.cpp ignores a forced call if its template has no calls (open)

**Found by** an independent test of clients and connectors (by a model), on a live engine.

**How it shows.** A converted request that forces a tool gets plain text, with status 200.

**Cause.** llama.cpp builds no grammar for `required` with such a template. Its `/props` says so in `chat_template_caps`, which the bridge does not read.

**Fix.** None was attempted. The bridge could offer that fact, so that routers refuse the field.

**Test.** `test_a_forced_call_is_made_or_refused`, which is expected to fail.
