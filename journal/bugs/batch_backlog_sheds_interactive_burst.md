# A backlog of batch work got an interactive burst shed

**Found by** an independent test of the fixes (by a model).

**How it showed.** While a batch tenant offered too much, 24 of another tenant's 40 requests were shed within 0.7 s,
though they were only 4 s of work.

**Cause.** The door watched one queue's growth for all classes. The batch backlog supplied the two seconds, and the
burst was blamed at the next period.

**Fix.** Batch work has a queue of its own for this purpose. Nothing changes without batch tenants.

**Test.** `test_a_backlog_of_batch_work_does_not_get_an_interactive_burst_shed` in `tests/overload/test_shedding.py`.

**Cost.** Each of the two queues has to grow by 24 requests before it is shed.
