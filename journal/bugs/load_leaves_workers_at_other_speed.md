# load left workers at its own --speed

**Found by** an independent test (by a model).

**How it showed.** After a run with a wrong `--speed`, workers that were started at 0.2 ran at 20.

**Cause.** After the warm-up `load` set the speed that it had been told, and could not learn the true one.

**Fix.** `/test/speed` replies with the speed that the worker was started with, and `load` gives each worker its own back. The speed before the call would not do: a `load` that was killed leaves the warm-up's, and the next would keep it for good.

**Test.** `test_workers_have_their_own_speed_again_after_a_run` in `tests/routing/test_load.py`.

**Cost.** None.
