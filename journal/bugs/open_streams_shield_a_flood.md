# One tenant's open streams keep another's flood from being shed (open)

**Found by** an independent test of waits (by a model). 9bb35fe has it too.

**How it shows.** Two workers have a flood of 1,500-token prompts at 1.5 times their pace, and a tenant with 100 slow streams. A third tenant's only prompt, of 40,000 tokens, was refused at its deadline 3 times of 5.
The flood's answers waited a median of 6.4 s. Without the streams that was 0.2 s, and the third tenant was never refused.

**Cause** (from reading). A tenant counts as heavy by its open requests, weighed by age, against the mean. Old streams raise that mean although they compute nothing.

No fix has been tried.

**Test.** `test_a_flood_is_shed_although_another_tenant_has_many_streams_open` in `tests/test_open_waits.py` is expected to fail.
