# `usage` misread logs that other tools had saved

**Found by** an independent test (by a model).

**How it showed.** A time with an offset fell on the wrong day, a line with an unknown outcome was in no column, and a file with only carriage returns was one line.

**Cause.** The day was the text before the `T`, and the outcome was compared as text.

**Fix.** Both are parsed, and a line that fails is counted as damaged. Carriage returns end lines.

**Test.** The `only-cr` and `local-times` cases in `tests/tenants/test_usage.py`, and `test_a_line_whose_outcome_or_zone_is_unknown_is_damaged`.

**Cost.** Parsing a time for each line.
