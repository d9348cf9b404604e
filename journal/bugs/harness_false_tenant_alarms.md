# The fault check raised false alarms about tenants

**Found by** the project's fault runs.

**How it showed.** A run that stopped with an error showed three hits beyond what their tenant had sent. And one bridged request, on a starved
worker, hit its own fresh ending though its router had counted no lost attempt.

**Cause.** An error in the plan killed the clients, so their open requests were missing from the record. The second is by the code, since that
record is gone: a bridge can hand a job back after its engine has computed some of it, and hand-backs were not counted.

**Fix.** The clients finish before the error is raised. Through bridges a hand-back counts as a lost attempt, but only beside a fault, and only if the
client got text that was right, which another tenant's blocks would not allow.

**Tests.** `test_a_plan_that_fails_leaves_no_open_request_out_of_the_record` and `test_a_job_that_a_bridge_handed_back_may_find_its_own_first_try`
in `tests/test_faults.py`.

**Cost.** A bridge that overstated a hit could be excused in more of a run. A leak could not, since its answer would be wrong.
