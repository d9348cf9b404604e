# The fault check raised false alarms about tenants

**Found by** the project's fault runs.

**How it showed.** A run that stopped with an error showed three hits beyond what their tenant had sent. And one bridged request, on a starved
worker, hit its own fresh ending though its router had counted no lost attempt.

**Cause.** An error in the plan killed the clients, so their open requests were missing from the record. The second is by the code, since that
record is gone: a bridge can hand a job back after its engine has computed some of it, and hand-backs were not counted.
A third kind came in two later runs: a fleet that was slowed did not count as a fault, though jobs move in it.

**Fix.** The clients finish before the error is raised. Through bridges a hand-back counts as a lost attempt, but only beside a fault, and only if the
client got text that was right, which another tenant's blocks would not allow. A slowed fleet counts on the same terms.

**Tests.** `test_a_plan_that_fails_leaves_no_open_request_out_of_the_record` and the two that "may find its own first try"
in `tests/test_faults.py`.

**Cost.** A bridge that overstated a hit could be excused in more of a run. A leak could not, since its answer would be wrong.
