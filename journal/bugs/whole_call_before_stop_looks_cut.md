# A whole call that a stop sequence follows is reported as having run out

**Found by** an independent test of clients (by a model), on vLLM 0.32.0 with `hermes` and `qwen3_coder`. It is still open.

**How it shows.** With the stop sequence `Observation:`, a whole call ends with `max_tokens`, so an agent does not run it.

**Cause.** The fix for [call_cut_by_stop_looks_whole](call_cut_by_stop_looks_whole.md) doubts every call in an answer that met a stop sequence. It stays, since that bug was worse: the client ran a call that had lost its content.

**Tried.** On vLLM with `qwen3_coder`, a sequence inside a call's last parameter and one after a call without that parameter gave the same message, `finish_reason` and `stop_reason`, so those cannot decide it. A stream might, if the arguments were whole before its last event. That has not been built: it would be wrong on an engine that closes a cut call in an event of its own.

**Test.** `test_a_call_that_is_whole_before_a_stop_string_is_finished` is expected to fail.
