# A live split answer mixed two adapters

**Found by** an independent test (by a model).

**How it showed.** Its log-probabilities were 1.33 from the nearer adapter's.

**Cause.** Only the base model's path was compared.

**Still open.** A [probe](same_path_other_weights.md) of each request's adapter was tried, and left out.

**Test.** An expected failure in `tests/test_weights.py`.
