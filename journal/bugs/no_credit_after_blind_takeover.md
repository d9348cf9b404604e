# The first prompt after a takeover without replay now and then got no credit (fixed)

**Found by** `tests/bridges/test_groups.py`, in about one run of six.

**A wrong guess.** The bridge logged two losses of events, and the scripted engine replays only its last batch, so the test seemed to be at fault. With an engine that keeps later batches it still failed once in ten.

**Cause.** Only the first of three prompts lacked credit. It had reached the new bridge while that was still reading the engine's past, and had waited there. A loss of events ends the credit of every request that has
been admitted, although this one had not been sent.

**Fix.** Losses before the first salt is given out bar no request. The test is unchanged.
