# A minute of sessions was called sustained

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** `load --sessions 10 --duration 60` printed "sustained" and gave a `sustained_rate`.

**Cause.** The 300 s applied to one field of the report.

**Fix.** They apply to the step's verdict, from which every field comes.

**Test.** `a_minute_is_too_short_for_sessions` in `crates/load/src/report/tests.rs`.

**Cost.** None.
