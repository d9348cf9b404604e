# A moved stream doubled a budget's closing phrase

**Found by** an independent test (by a model).

**How it showed.** After any cut within that phrase.

**Cause.** The new engine forces the phrase from its start.

**Fix.** The engine is first allowed a single token at the place. If it writes another, it is forcing, and the answer is repeated from its start.

**Test.** `tests/bridges/test_seams.py`.

**Cost.** A sampled stream that is cut within the phrase usually ends in an error.
