# A full disk tore the request log's lines

**Found by** an independent test of tenants (by a model).

**How it showed.** After the disk had filled and the log was rotated, lines were split between files, or had another router's line inside them.

**Cause.** The rest of a short write was kept from the middle of a line, and added later to whatever then had the name.

**Fix.** The whole line is kept, and its written part is overwritten with spaces that join the line before. Truncating could remove another router's lines, so it is only the last resort. A file lock was ruled out: a paused router that held it would stop the others' logs.

**Test.** `test_a_write_that_is_cut_short_tears_no_line` in `tests/tenants/test_accounts.py`.

**Cost.** A program that follows the file may see the part before it is overwritten.
