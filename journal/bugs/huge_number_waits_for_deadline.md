# `1e999` in a count got 429 after 9 s

**Found by** an independent test (by a model).

**How it showed.** `/tokenize` waited until its deadline if an engine had to count such a body.

**Cause.** The bridge could not parse the number, and took that for a failure to reach the engine.

**Fix.** It answers 400.

**Test.** `test_a_count_with_a_number_out_of_range_is_no_overload`.

**Cost.** None.
