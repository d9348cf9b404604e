# An upgrade silently stopped erasing a name's cache at a hand-over

**Found by** an independent test (by a model).

**How it showed.** Under 92908b1b, replacing all of a name's keys erased its cache. Under 0.2.0 all 128 blocks stayed, out of reach, and `tenant prune` found nothing.

**Cause.** An edit of the file erases nothing by design, since it may be a slip. The changelog had no step for that.

**Fix.** The changelog has the step.

**Test.** None, since no code changed.

**Cost.** None.
