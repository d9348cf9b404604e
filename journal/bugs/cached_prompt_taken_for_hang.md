# Cached prompt taken for hang

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: new; 9bb35fe answers.

**How it showed.** On a one-seat engine with events and no gauges, an unstreamed answer to a cached prompt is cancelled at 9.3 s while it is decoded.

**Cause.** `is_missed` in progress.rs expects an event, and a hit publishes none.

**Fix.** A lack of events counts against a request only if its own prompt has two uncached blocks of the engine's size, and routers have its real tokens.

**Test.** `test_an_unstreamed_answer_to_a_cached_prompt_in_an_engines_only_seat_is_kept` in tests/test_places.py.
