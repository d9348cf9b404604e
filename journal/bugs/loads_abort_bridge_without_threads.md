# A bridge that could start no thread aborted

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** A bridge that could have 16 more threads got 32 stored prompts while the stores paused. It aborted. Looking for the same mistake showed that one body of over 32 KiB did it too, with no plug-in.

**Cause.** Loads, their parallel parts and the savers used `thread::spawn`, which panics. So does Tokio's `spawn_blocking`, if its pool is empty and cannot grow. That pool emptied after 10 idle seconds.

**Fix.** A load with no thread ends, and the engine computes. A part with none runs on its load's thread, and savers that cannot start fail the join. Every role's main runtime keeps one blocking thread alive, behind which work can wait.

**Cost.** One idle thread, and a wake-up every 10 s. Idle blocking threads last 30 s. A process that is paused for over 20 s may wake with an empty pool, and would still abort if it can start no thread just then.

**Test.** `test_an_engine_computes_the_blocks_whose_load_has_no_thread` and `test_a_large_body_needs_no_new_thread`.
