# A call that ran out at a smaller engine's window looked whole

**Found by** an independent test of clients and connectors (by a model).

**How it showed.** An unstreamed call that filled a window of 8,192 tokens came back `completed` if any engine of the model had a larger one, even one that had been stopped.

**Cause.** [The check for a cut call](cut_call_with_whole_json.md) took the model's largest window.

**Fix.** It takes that of the engine which answered.

**Test.** `test_a_call_that_fills_its_own_engines_window_is_not_finished`.

**Cost.** None.
