# A dead engine's work was listed as in flight after 7 s

**Found by** an earlier independent check of the promises (by a model).

**How it showed.** With its link for jobs held up, a bridge's old refusals arrived after the news that its engine was down, and `/explain` listed the engine's work again.

**Cause.** A refusal carries the worker's load, and the router took that for a whole report. Reports and jobs use different links, so nothing orders them. A bridge also went on reporting work in flight for an engine whose credit it had withdrawn.

**Fix.** A refusal's load says only how busy the worker is. It cannot add work in flight, change what is offered, or reopen a worker. A bridge lists work in flight only while it vouches for its engine.

**Test.** `an_old_load_that_comes_with_a_job_brings_back_no_work_in_flight` and `test_an_engine_that_stops_in_a_long_prompt_loses_all_credit_within_five_seconds`.

**Cost.** A late refusal that says "down" closes a sound worker until its next report, at most 0.75 s.
