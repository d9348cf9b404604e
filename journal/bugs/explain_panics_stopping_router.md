# A router could abort as it stopped

**Found by** an independent test (by a model).

**How it showed.** With eight routers dividing the index, one that got SIGTERM while an `/explain` waited for another's part panicked, and
could end with SIGABRT in place of status 0.

**Cause.** The handler runs on a blocking thread, and waits there on the runtime's timers. Once the role had drained, the process shut its runtime down
without waiting, and Tokio panics when a timer of such a runtime is polled. Any thread that outlives the main task could do the same, or
find that a task which it awaits has been cancelled.

**Fix.** The runtime is never shut down. The process exits a moment later in any case, and whatever must be saved is saved before the main task ends.
Making this one handler asynchronous would have left the others to be found one at a time.

**Test.** `work_that_outlasts_the_main_task_can_still_use_the_runtime`.

**Cost.** None.
