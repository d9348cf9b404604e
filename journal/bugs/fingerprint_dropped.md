# Streams lost the engine's trailing fields

**Found by** an independent test of connectors (by a model), on live vLLM.

**How it showed.** A stream that did not ask for usage had no `system_fingerprint`, or with llama.cpp no `timings`.

**Cause.** The bridge asks for usage. Engines then move those fields from the last chunk to the usage event, which the bridge drops.

**Fix.** The chunk that finishes the answer waits for the next event, and takes the fields that it lacks from it.

**Test.** `test_a_stream_keeps_the_fields_that_its_engine_moves_to_the_usage_event`.

**Cost.** That chunk waits for an event that engines write straight after it.

**Rejected.** Passing the event on without its usage would give clients an empty `choices` that they never asked for.
