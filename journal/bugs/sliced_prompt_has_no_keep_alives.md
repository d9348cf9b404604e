# A prompt that is sliced has no keep-alives

**Found by** a rerun of the script of an independent test (by a model).

**How it showed.** A client got no byte for the 24 s that its prompt took, though the engine sends a keep-alive every second.

**Cause.** Slices are the bridge's own unstreamed requests, so the engine has no stream in which to send any. Since [a new bridge slices too](quiet_refused_as_engine_flood_begins.md), this also befalls its first long prompts, which 0.2.0 sent whole.

**Tried and left out.** The bridge sent the head and keep-alives itself after ten seconds, and turned a later error status into an event. The script then held.
But a second reader (a model) found from the code that such a stream fared worse. A client that left would pay for the whole prompt. And its router, which took it for begun, could no longer send it to a quicker engine, another cell or other weights.
A fix needs a message that only the router turns into a head.

**Test.** `test_a_stream_gets_keep_alives_while_its_prompt_is_sliced`, which is expected to fail.
