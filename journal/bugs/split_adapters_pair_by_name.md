# Engines paired by an adapter's name

**Found by** an independent test (by a model).

**How it showed.** Split answers were neither adapter's.

**Cause.** Only the base model's path was compared.

**Still open.** A [probe](same_path_other_weights.md) of each request's adapter was tried, and left out.

**Test.** An expected failure in `tests/test_weights.py`.
