# After `redefine`, a reset link cut an accepted stream

**Found by** an independent test of the fixes to names (by a model).

**How it showed.** A stream ran on a worker of the former definition. Its link was reset, and the stream ended in an error.

**Cause.** Such a worker was [spared while it stayed linked](redefine_cuts_streams.md), but turned away when it dialled again.

**Fix.** It may join while a request holds its model. It gets no new request, and is turned away once the last has ended.

**Test.** `test_a_stream_of_a_former_definition_outlasts_a_reset_link`.

**Cost.** None.
