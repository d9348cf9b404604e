# A byte-order mark padded a short secret

**Found by** an independent test (by a model).

**How it showed.** A secret of one byte was taken.

**Cause.** It was measured before the mark and the spaces after it came off.

**Fix.** It is measured after.

**Test.** `test_a_byte_order_mark_does_not_lengthen_a_secret` in `tests/operations/test_monitoring.py`.

**Cost.** A node with such a secret no longer starts.
