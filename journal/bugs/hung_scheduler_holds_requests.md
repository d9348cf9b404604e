# Requests waited in a hung or full engine past ten seconds

**Found by** reading the source (by a model), and then reproduced with scripted engines.

**How it showed.** An unstreamed request in a hung scheduler with no counter of tokens waited 300 s. One that the engine counted as waiting for a seat waited without end. So did any unstreamed request in a hung scheduler with `--let-engine-idle`.

**Cause.** An unstreamed answer counted as begun when its first token was *predicted*, and all time after that was set aside. The time allowed for a step was four times a prediction, whose rate fell as the hang went on.

**Fix.** An unstreamed answer's time is set aside only once the engine has stepped since it was sent, and while the engine's count of waiting requests, less the bridge's probes, does not reach it. A prediction alone earns a large prompt at most 90 s. With `--let-engine-idle`, an engine that has requests is probed like any other, 2 s later.

**Test.** `test_a_hung_scheduler_holds_no_request_past_ten_seconds`, `test_an_unstreamed_request_does_not_queue_in_an_engine_past_ten_seconds` and the queue's own.

**Cost.** An engine that is full, and shows no counter, events or use of memory, cannot be told from a hung one. Its unstreamed answers are kept for 90 s without a sign, where they were kept for 300.

**Limit.** A gauge says how many requests wait, not which. The bridge takes them to be its latest, so an engine whose other clients always keep some waiting can have a long unstreamed answer refused. Once a reading has shown it seated for 2 s, it stays so.
