# An overload moved jobs that were half computed

**Found by** the short fault run in CI.

**How it showed.** In the fivefold overload, with no fault, one request of the flooding tenant hit 896 tokens of its own fresh ending, from a peer. Its answer was right,
so the blocks were its own, and its router had counted a lost attempt meanwhile. The check of tenants excuses that only after a fault.

**Cause.** By the code, since the record does not say why a job moved: [the fix for a prompt behind a moved one](stuck_behind_displaced_prompt.md) moved any job with 2 s of more urgent classes before it. In an overload
the blamed tenant's long jobs stand behind all ordinary requests, so they hopped between workers when the fleet could least afford it.

**Fix.** Once a job has computed anything, only work that has lost its worker counts as overtaking it. The check is unchanged.

**Test.** `a_job_that_has_begun_stays_where_it_is_behind_ordinary_requests`.

**Cost.** A blamed tenant's job that has begun waits where it is behind ordinary requests. At first batch jobs did too, [and were refused](begun_job_stays_behind_long_prompt.md).

**What failed.** Keeping every such job in place, begun or not, cost the simulator's test of congestion one refusal in the fourth second after a shortage.
