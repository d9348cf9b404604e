# An engine that joined a bridge with no free files aborted it

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** A bridge had used its 256 files on clients when another of its engines started. It aborted, and over 200 streams ended.

**Cause.** Each engine's uplink opens a timer, and took it that a process which starts has files to spare.

**Fix.** The uplink waits for a file. Until then that engine is not reported, and the others serve.

**Test.** `test_an_engine_joins_a_bridge_that_has_just_the_files_to_list_it`.
