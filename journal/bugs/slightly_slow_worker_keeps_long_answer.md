# A long unstreamed answer was refused on a worker that was a little slow

**Found by** an independent test of the fixes (by a model).

**How it showed.** A worker lost a sixth of its time. An answer of 80 s got 429 after a minute, beside an idle worker.

**Cause.** A lagging job moved only to a worker that was a quarter faster, however near its deadline was.

**Fix.** Once an answer that has begun has lost half of its deadline, a twentieth faster will do.

**Test.** `an_answer_leaves_a_slightly_slow_worker_once_it_has_lost_half_its_deadline` in `routing/tests/waits.rs`.

**Cost.** Where all workers are a little slow, such an answer may move for nothing, once for each second that it loses.
