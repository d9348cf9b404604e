# A live split answer mixed two adapters

**Found by** an independent test (by a model).

**How it showed.** Its log-probabilities were 1.33 from the nearer adapter's.

**Cause.** Only the base model's path was compared.

**Fix.** Each request that may be split or moved [measures](same_path_other_weights.md) its adapter in its own turn, since an adapter can be replaced in place. vLLM's decoder computes the prompt itself if the ticket's weights differ.

**Test.** `tests/test_weights.py`.

**Cost.** One more step before the first token of such a request.
