# One tenant's open streams keep another's flood from being shed

**Found by** an independent test of waits (by a model). 9bb35fe has it too.

**How it showed.** Two workers have a flood of 1,500-token prompts at 1.5 times their pace, and a tenant with 100 slow streams. A third tenant's only prompt, of 40,000 tokens, was refused at its deadline 3 times of 5.
The flood's answers waited a median of 6.4 s. Without the streams that was 0.2 s, and the third tenant was never refused.

**Cause.** A tenant counts as heavy by its open requests, weighed by age, against the mean. Old streams raise that mean although they compute nothing.

**Fix.** A tenant that the door's queue blames is now also shed if it has lately asked for an equal share of the work, and no tenant that adds to that queue is heavy or has asked for twice as much.
In two runs of the tester's case, none of the third tenant's ten prompts was refused, and the flood's median wait was 0.2 and 0.4 s. Which tenants may use the reserves is as it was.

**Rejected** (by reading). Going by work or by waiting requests alone. Beside a flood of tiny prompts that fills the seats, the quiet tenant has most of both.

**Tests.** `test_a_flood_is_shed_although_another_tenant_has_many_streams_open` in `tests/overload/test_open_waits.py`, and `old_streams_shield_other_tenants_only_while_their_own_adds_to_the_queue` in `admission/tests.rs`.

**Cost.** If old streams fill the fleet and their tenant sends nothing, another whose queue keeps growing is refused after 0.25 s, where it waited until its deadline.
While the streams' tenant has requests held too, the flood is still spared, for that second or two.
