# Part of a tag joined the reasoning

**Found by** an independent test (by a model).

**How it showed.** Under `gemma4` with a stop string, when the client had two letters.

**Cause.** A short tail's first match was taken, which lay in a swallowed header.

**Fix.** A short tail must match once. Otherwise its part is repeated from the start.

**Test.** `tests/bridges/test_seams.py`.

**Cost.** A sampled stream that is cut there may end in an error.
