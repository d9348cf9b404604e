# One shared block gave a batch job the top class for good

**Found by** an independent test (by a model).

**How it showed.** A stream moved to a worker at which a batch prompt of 200,000 tokens began with the same 32. That
prompt then ran ahead of all interactive work for 13 s, and those requests were refused.

**Cause.** One job gets the blocks that several lack, so it was raised to the class of a more urgent job that arrived.
Nothing lowered it again.

**Fix.** A job's class is worked out at every turn, from the jobs that wait for its next block at that moment.

**Tests.** `an_accepted_answer_lends_its_priority_only_for_the_blocks_that_it_shares` in `worker/tests/waits.rs`.

**Cost.** None.
