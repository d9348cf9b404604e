# Giving an engine a role cuts its open answers (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** `engines = ["http://a", "http://b"]` was edited to `["prefill+http://a", "decode+http://b"]` under a running bridge. All 8 open streams that could not move ended at once. When the edit removed both engines, all finished.

**Cause.** The role is part of `Target`, so `Crew::serve` takes the new target for another pod at the same address, and evicts the old.

**Proposed fix,** not tried. Evict only if the pod differs. Change the role in place, or let the old post drain beside the new.

**Test.** `test_an_open_answer_outlasts_an_edit_of_its_engines_role`, which is expected to fail.
