# Cached prompt taken for hang

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: new; 9bb35fe answers.

**How it showed.** On a one-seat engine with events and no gauges, an unstreamed answer to a cached prompt is cancelled at 9.3 s while it is decoded.

**Cause.** `is_missed` in progress.rs expects an event, and a hit publishes none.

**Fix.** A lack of events counts against a request only if its own prompt has two uncached blocks of the engine's size, and routers have its real tokens.

**Cost.** If such an engine does hang with a cached prompt, that looks like an answer, and can be kept for up to five minutes. The work is in the bridge, which was [not timed](../cost-of-fixes.md).

**Test.** `test_an_unstreamed_answer_to_a_cached_prompt_in_an_engines_only_seat_is_kept` in tests/bridges/test_places.py.
