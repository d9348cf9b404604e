# A stand-in exits with 0 if its hung store is killed (open)

**Found by** an independent test (by a model). 0.3.0 has it too.

**How it shows.** A stand-in that stops waits for a hung store, which is then killed. It exits with 0, and none of its last 18 blocks is saved.

**Cause,** by reading. `Spill::link_ended` counts only the writes that were made after the stop began.

**Test.** None yet.
