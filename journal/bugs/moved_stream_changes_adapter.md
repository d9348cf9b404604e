# A moved stream changed its adapter

**Found by** an independent test (by a model).

**How it showed.** It ended whole, with words of each.

**Cause.** Only the base model's path was compared.

**Still open.** A [probe](same_path_other_weights.md) of each request's adapter was tried, and left out.

**Test.** An expected failure in `tests/test_weights.py`.
