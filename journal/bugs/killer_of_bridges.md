# A request that kills bridges reaches more than two engines

**How it showed.** A request takes its engine down, and the bridge with it, as a host that runs out of memory would. A stream moved, and ended only at the fourth engine. A request that killed before its first token went through all five engines of the test. One that kills only engines ends at the second.

**Cause.** Only a bridge can say that its engine has failed. A router sees a lost link, which may as well be a cut, or a bridge that was dead already.

**The first fix** blamed a stream if its bridge had given events, a head, or time of the job's own. That was a guess from reports which come after the harm, so it missed a kill in the first half second, and every request that had not begun.

**Fix.** A bridge already sent `Computed` as it handed a request to its engine, for the accounts. It now writes that to its link first, and a lost bridge counts as one of the request's two faults exactly if that came. So a bridge that was dead, frozen or cut off, or had the request only in its queue, counts for nothing. Nor does a prefiller that had finished. A second bridge that is overdue behind a proxy is waited for.
Writing it with `link::at_once` failed in 4 of 20 runs on a busy machine, as that leaves a link which is not idle to its writer. The job now lets that writer run first.
Waiting for the router's receipt would also cover a link that is behind, but would cost each first token a round trip.

**Limits.** A request whose two bridges die by chance while their engines have it ends in an error, as one that loses two engines does. A host that falls silent with its link open may be paused, so it is a setback and no fault: a stream may leave three of those.

**Tests.** The two that end in `reaches_two` and have bridges or hosts in their names, and `test_a_stream_is_not_blamed_for_a_bridge_that_died_without_passing_it_on`, in `tests/bridges/test_moved_streams.py`.
