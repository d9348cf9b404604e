# llama.cpp ignored a forced call if its template had no calls

**Found by** an independent test of clients and connectors (by a model), on a live engine.

**How it showed.** A converted request that forced a tool got plain text, with status 200.

**Cause.** llama.cpp builds no grammar for `required` with such a template. Its `/props` says so in `chat_template_caps`, which the bridge did not read.

**Fix.** The bridge offers that fact. Such a request goes to another kind of engine, or gets a 400 that names `tool_choice`.

**Test.** `test_a_forced_call_is_made_or_refused`. A live engine of build 9222 gets the 400 too.

**Cost.** None, since [a later fix](wording_pins_request_to_dead_kind.md).
