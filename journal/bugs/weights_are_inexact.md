# Weights do not hold between short jobs and ones that take seconds

**Found by** an earlier check of the promises (by a model), in simulation.

**How it showed.** Two closed loops of eight connections share one simulated worker, with weights of 1 and 3. With jobs of
equal length, from 0.3 to 2 s, they are served 1 to 2.3 or more. With jobs of 0.1 s against 2 s, the long ones get ten to
eighteen times as much, whichever tenant has the weight. It has not been repeated on real nodes.

**Cause.** By the code: a long job that has aged gives way only to a backlogged tenant or to a far lighter one. Short jobs
count as backlogged from 40 times their service, and waiting for one long job is only 20.

A job keeps the label that it came with, so short jobs that are stuck behind long ones never come to count as backlogged.

**Fix.** Open. The same rule keeps a fleet's largest tenant from starving on one worker.

Letting a tenant pass once it has four short jobs queued on the worker gave 2.9 and 2.3 to 1, in place of 17.5 and 0.06. It changed nothing
up to 95% of the ceiling. But in a minute at 105%, on eight simulated workers, it added refusals on 11 of 12 seeds: 3,798 became 4,387 for agents, and
1,853 became 3,103 for steady traffic. One seed went from none to 248. So it was not kept. Taking the rule out gave the same ratios.

[A fix for cold prompts](patient_tenant_starves_quiet.md) lets jobs pass once they have aged too. That brought the ratios to 4.0 and 0.25, where 3 is right.

**Test.** `weights_hold_between_short_jobs_and_ones_that_take_seconds` in `scheduler/tests.rs` is expected to fail.

Letting any job pass the long jobs of a tenant with more usage changed neither ratio. With the rule for aged jobs out as well, they were 2.9 and 2.3 again, and two tests of starvation failed.

On real nodes there is [a second case](weighted_tenant_refused_below_its_share.md), with a cause of its own.

**Fixed** by [one usage number](../admission.md). The test passes with its limits unchanged.
