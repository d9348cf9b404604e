# A client's `user` became a formula in a bill

**Found by** an independent test (by a model).

**How it showed.** With `usage --by tenant,user --csv`, the user `ann;=1+1;` gave a cell `=1+1` to a reader that parts cells at semicolons.

**Cause.** Only a name's start was guarded. Quotes were meant to guard the rest, but such a reader honours them only in the first column.

**Fix.** A formula's sign also gains a `'` after a semicolon or any control character, even with spaces or quotes between.

**Cost.** Such names are changed in the CSV.

**Test.** `test_no_cell_of_a_bill_is_a_formula_wherever_a_spreadsheet_parts_them` in tests/tenants/test_secrets_in_output.py. Python's reader stands in for a spreadsheet.
