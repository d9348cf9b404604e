# An upgraded cluster of stand-ins answered only 503

**Found by** an independent test (by a model).

**How it showed.** Nodes of 674b11b were restarted on 0.2.0 with the same flags, and no worker was admitted.

**Cause.** A router without a saved definition needs to be told of one, and the changelog said so only for a new cluster.

**Fix.** The changelog has the step.

**Test.** None, since no code changed.

**Cost.** None.
