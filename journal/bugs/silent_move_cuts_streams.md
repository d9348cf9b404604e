# A pause of one worker cut streams that would have finished had there been no other

**Found by** an independent test of clients' records (by a model).

**How it showed.** A worker with six streams on 120,000 tokens paused for 7 s, beside two idle ones, and one stream ended in an error. So did
up to 8 of 20 on 36,000 tokens after two pauses of 4 s. With no other worker, all finished.

**Cause.** A move for silence was priced as a copy from the silent worker, which the plan then left out. So all its streams left at once, for workers
that could compute only a few in time. Their jobs on the first worker were cancelled, and none could go back when it woke.

**Fix.** A stream that has begun keeps its silent attempt as a spare, as a request in a stalled engine does. The first of the two to send a token goes on, and the other
is cancelled. An unstreamed answer keeps none, since its waits add up. Nor does a job that is still computing, which would
be done twice. A move is also priced without a copy from the silent worker, or from any that has failed the request.

**Failed at first.** An unstreamed answer could go back once. A worker that woke for 0.1 s then cost it 2 s, and up to 3 of 8 were refused (`going_back_refuses_unstreamed`, found by a model).
Sparing only streams then let one whose tokens were held for a `stop` string go back without end (`held_stream_goes_back_until_refused`, likewise). It keeps no spare once it has lost 2 s.
The first reader also saw that half of the test's streams were over before its first pause. They now run at normal speed, and the test checks that none has ended.

**Tests.** `test_streams_outlast_long_pauses_of_their_worker` in `tests/routing/test_moves.py`, and the three on silent workers at the end of `routing/tests/waits.rs`.

**Cost.** The second worker's compute is wasted if the first wakes in time. A stream may go back several times to a worker that keeps pausing, before that reports a lower pace.
