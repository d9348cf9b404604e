# Retry-After ignored other cells

**Found by** an independent test (by a model).

**How it showed.** It said 60 s when room came in 6 s.

**Cause.** The arbiter knew only its own cell's seconds.

**Fix.** A refusal's wait is worked out again from all cells' seconds.

**Test.** `test_retry_after_says_when_usage_in_another_cell_ends`.

**Cost.** A refusal copies its tenant's last minute.
