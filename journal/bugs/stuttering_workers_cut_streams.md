# Stuttering workers cut accepted streams

**Found by** an independent test (by a model), of 0.2.0.

**How it showed.** 64 workers each ran for 0.1 s and paused for 1 to 3.6 s. Between 9 and 13 of 384 accepted streams ended in errors, though no worker was ever silent for long.

**Cause, fix and tests** are those of [the stale racer](stale_racer_cancels_live_worker.md).
