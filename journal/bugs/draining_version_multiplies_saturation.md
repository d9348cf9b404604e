# A version that drained multiplied the saturation

**Found by** an independent test (by a model) of [the fix for idle versions](idle_version_hides_overload.md). 0.2.0 does not have it.

**How it showed.** Six engines of v1 drained 18 streams beside six idle ones of v2, and saturation rose from 0.38 to 2.25.

**Cause.** A version's load was divided by its open workers, and by one if it had none.

**Fix.** The workers of such a version count with the largest version of their role that is open.

**Test.** `a_version_that_drains_adds_to_the_saturation_of_one_that_stays`.

**Cost.** None.
