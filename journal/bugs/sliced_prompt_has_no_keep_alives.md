# A prompt that is sliced has no keep-alives

**Found by** a rerun of the script of an independent test (by a model).

**How it showed.** A client got no byte for the 24 s that its prompt took, though the engine sends a keep-alive every second.

**Cause.** Slices are the bridge's own unstreamed requests, so the engine has no stream in which to send any. Since [a new bridge slices too](quiet_refused_as_engine_flood_begins.md), this also befalls its first long prompts, which 0.2.0 sent whole.

**Open.** The bridge would have to send the head and keep-alives itself after ten seconds, and then turn a later error status into an event. That has not been tried.

**Test.** `test_a_stream_gets_keep_alives_while_its_prompt_is_sliced`, which is expected to fail.
