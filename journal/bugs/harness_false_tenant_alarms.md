# The fault check raised false alarms about tenants

**Found by** the project's fault runs.

**How it showed.** A run that stopped with an error showed three hits beyond what their tenant had sent. And in three bridged runs, requests in a slowed
fleet hit their own fresh endings.

**Cause.** An error in the plan killed the clients, so their open requests were missing from the record. And a slowed fleet did not count as a fault, though jobs move in it.

**Fix.** The clients finish before the error is raised. A slowed fleet excuses a hit if the router counted a lost attempt, and the client got text that was right.

One older alarm is not explained: a bridged request on a starved worker hit its own ending with no lost attempt counted, and its record is gone. A bridge may have
handed it back after computing some of it. An excuse for hand-backs was tried and taken out, since a second reader (a model) showed that any request's hand-back would satisfy it.

**Tests.** `test_a_plan_that_fails_leaves_no_open_request_out_of_the_record` and `test_a_job_that_moved_in_a_slowed_fleet_may_find_its_own_first_try` in `tests/routing/test_faults.py`.

**Cost.** None.
