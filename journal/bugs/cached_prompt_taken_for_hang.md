# Cached prompt taken for hang

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: new; 9bb35fe answers.

**How it showed.** On a one-seat engine with events and no gauges, an unstreamed answer to a cached prompt is cancelled at 9.3 s while it is decoded.

**Cause.** `is_missed` in progress.rs expects an event, and a hit publishes none.

**Fix.** None has been tried.

**Test.** `cached_prompt_taken_for_hang` in `tests/test_open_engines.py`, which is expected to fail.
