# A short prompt was refused behind a moved one, beside an idle worker

**Found by** an earlier check of the promises (by a model).

**How it showed.** A prompt of 262,144 tokens lost its worker and moved to one that was computing a prompt of 1 s. That
one got no compute for 15 s, and was refused.

**Cause.** Classes are strict, and a worker reported a job as alive however much urgent work had come before it. Only
silence or a want of CPU moved a job.

**Fix.** A worker tells the router when a job has 2 s or more of more urgent classes before it. The router moves the job
if another worker's queues and the copy would take under half as long.

**Tests.** `a_job_tells_its_router_when_more_urgent_work_comes_before_it` in `worker/tests/waits.rs`.
`a_job_that_is_overtaken_moves_only_to_a_worker_that_is_much_sooner` in `routing/tests/waits.rs`.

**Cost.** A search every 0.5 s for each such job, and a new message on the wire. What the job had computed comes from
the store, or is computed again.
