# An idle version hid an overload from the autoscaler

**Found by** an independent test (by a model).

**How it showed.** v1's only engine was 90% busy beside an idle v2 at 0%, and saturation was 0.46.

**Cause.** Demand was averaged over all of a role's workers, though no session can go to another version's.

**Fix.** Workers are parted by version as they were by role, and the fullest part counts.

**Test.** `test_engines_that_take_no_sessions_are_no_capacity`.

**Cost.** A full canary now raises the model's saturation, even if the stable version has room.
