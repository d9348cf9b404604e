# An unstreamed request with stop strings died with its llama.cpp

**Found by** an independent test of the fixes to clients (by a model), on live engines. [The fix for stop sequences](llama_stop_sequence_is_end_turn.md) had caused it.

**How it showed.** Its engine died in mid-answer, and the client got 502 beside an idle engine, though it had been sent nothing.

**Cause.** The engine is asked for a stream, and the router took the request for a stream too, which is bound to its engine from the first token.

**Fix.** The bridge is told the strings. It reads the stream up to the first, and sends those events as one piece. To routing and to the bridge's queue, the request is unstreamed again.

**Rejected.** Starting the request afresh at the router would need a second deadline and a second account.

**Test.** `test_an_unstreamed_request_with_stop_strings_outlives_its_llama_cpp`.

**Cost.** A field in the wire's `Relay`, and the text is scanned twice.
