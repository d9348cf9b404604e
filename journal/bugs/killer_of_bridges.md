# A stream that kills bridges reaches four engines

**How it shows.** A request takes its engine down in mid-answer, and the bridge with it, as a host that runs out of memory would. The stream moves, and does so again. It ends at the fourth engine. One that kills only engines ends at the second.

**Cause.** Only a bridge can say that its engine has failed. A router sees a lost link, which counts as one of four setbacks.

**Fix.** A lost bridge counts as one of the stream's two faults if its engine is known to have worked on the stream: it gave events, a head, or time of the job's own. A bridge behind the same cut as the first has given none of those, and so is still only a setback. A second bridge that is overdue behind a proxy is waited for.

**Limits.** A stream that loses two bridges by chance now ends in an error, as one that loses two engines does. A continuation that kills its host within half a second, before any report, is not told from a cut.

**Test.** `test_a_request_that_kills_engines_with_their_bridges_reaches_two`, in `tests/test_moved_streams.py`.
