# `status` aborted on a very long name

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** While a tenant with a name of 70,000 characters had traffic, `status` panicked.

**Cause.** Each column was as wide as its longest cell, and Rust's formatting panics at a width of over 65,535. No other width in the project comes from input.

**Fix.** Columns are padded to 200 characters at most. A longer cell is printed whole.

**Cost.** Such a row is out of line.

**Test.** `test_status_shows_a_tenant_with_a_very_long_name` in `tests/operations/test_slips.py`.
