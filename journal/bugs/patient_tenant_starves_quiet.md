# A tenant with a long `max_wait_s` got a quiet one refused

**Found by** an earlier check of the promises (by a model).

**How it showed.** One tenant sent 90 s of the fleet's work at once, with `max_wait_s = 150`. Another's cold prompts, a
sixth of the fleet's pace, were refused.

**Cause.** A request may queue at a worker for as long as it has been held. So the whole backlog reached the workers,
where its labels faded and its jobs aged, and the quiet tenant no longer passed them.

**Fix.** Being held gains a request only 2 s, until its deadline is as near as other tenants' are. Nothing changes for a
tenant with the usual limit. The backlog stays at the door, and none of either tenant's requests was refused. A flat cap
[left the backlog without an order](patient_backlog_has_no_order.md), so the gain now creeps on to 5 s.

A backlog that did reach a worker and aged there still went first. An aged job gives way only to a tenant with half its
usage, and its label fades to the 16 s that any tenant is charged for always waiting. Two cold prompts put a quiet
tenant over half of that. Now any tenant below those 16 s passes it, since one that seldom waits cannot starve another.

An independent test (by a model) then got a tenant's fourth cold prompt in 6 s refused. A trace showed its usage at 20.5, against the flood's 29.7. Its router
predicted that it would pass, but the flood's jobs aged meanwhile, and then gave way to nothing over those 16 s. Now a job that has aged itself
passes on any lower usage, as a backlogged tenant's does.

**Tests.** `of_two_jobs_that_have_aged_that_of_the_lighter_tenant_passes_a_backlog` in `scheduler/tests.rs`,
`a_patient_tenants_request_joins_a_long_queue_only_when_its_deadline_is_near` in `routing/tests/waits.rs`,
and `a_quiet_tenants_prompt_passes_a_backlog_that_has_aged_at_a_worker` in `scheduler/tests.rs`.

**Cost.** While other tenants keep every queue above 5.5 s, a patient tenant's request waits until its last 7 s. The last change altered nothing
up to 95% of the ceiling in the simulator. In a minute at 105%, refusals on twelve seeds rose from 5,651 to 6,188, nearly all of that on two seeds.
