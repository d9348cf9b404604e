# A second, short stall of a router hid a long one

**Found by** an independent test of clients' records (by a model). 9bb35fe has it too.

**How it showed.** A router was paused for 11 s, ran for a millisecond, and was paused for 0.6 s more. Of 600 streams on healthy stand-ins, 192 to 392 ended in an error.

**Cause.** A request set aside only the latest stall. One that had no step between the two never heard of the first, and was past its deadline.

**Fix.** The router keeps a total of its stalls, and a request sets aside all that was added since its last step. None of 2,400 streams was then cut.

**Rejected.** Joining stalls that are close together. The time between them would count as stalled, and a router that keeps stalling would be slow to leave a frozen worker.

**Test.** `a_short_stall_does_not_hide_a_long_one_from_a_request_that_missed_it` in `routing/stalls.rs`.

**Cost.** Two atomic loads in each step of a request.

**On engines.** A bridge gives up a router that has been silent for about 10 s. A stream that had ended by then lay in the router's socket, and was whole after one pause and cut after two.
The second used up the 0.25 s in which a closed link's last updates are read. That time now runs only while the router does. `test_engines_finished_streams_outlast_many_pauses_of_their_router` failed in two runs of four without this.

**Failed at first.** Counting 25 timers of 10 ms. Each pause still took one or more.

**Replaced.** What did not fit in the router's socket, about 1,200 events on one link here, was still lost, and so was any stream that had not ended. [A job now outlives its link](../relinking.md), and the bridge sends those again.
