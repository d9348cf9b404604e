# A prompt that came just as a store exited missed some chunks

**Found by** the long fault check, `--only fleet`, at 656a442.

**How it showed.** A store left with SIGTERM. A prompt of 16 chunks came 5 ms after its exit, and two to four chunks were computed again, although the router credited the other stores with all 16. The answer took 0.47 s: the stores' head start of 0.27 s, and then the computing. It showed in one round of three, and never on a small rig.

**Cause.** There were two.

1. The worker still took the store for those chunks' home, and nothing asked again for a read that was never answered. A failed link to a store was ignored, and a new list of stores only changed where later reads went.
2. The worker should have known for a second, since a store withdraws before it exits. Logging each step showed that no router heard the withdrawal, and always of `store-0`. That is the store which the check puts behind its tap. A leaving store first asks for a receipt, which is a bare header of `0xffffffff`. The tap took that for a frame of 4 GiB, and waited for the rest. With a tap, one store and one router it failed every time. Without, it passed.

We first suspected the link's age, since both failures came after two minutes, and then a stall that made the job use its idle lane, which also computes about three chunks of 16. Both were wrong.

So the harness made the fault, but it is a legal one: a paused or distant router also misses a withdrawal, and a store stays listed while any router lists it.

**Fix.** When a link to a store fails, or the store leaves the list, each fetch asks again for what is unanswered, and places chunks as if that store were gone. That is where a leaving store has copied them. It asks again for all unanswered chunks, and not just that store's: to know which were whose would cost every read a second placement. A bridge seeks the chunks of a home that does not answer on the others, and after a link fails in the middle of a read it goes on without that store.

Waiting longer before the exit was rejected. No time is long enough for a paused router.

**Cost.** Nothing without a fault. With one, a fetch repeats at most one window of reads for each store that fails.

**Tests.** `reads_that_a_store_leaves_unanswered_as_it_exits_go_to_the_others`, `a_read_goes_on_at_the_others_if_a_store_that_is_still_listed_has_exited_or_exits` and `test_a_store_that_has_gone_and_is_still_listed_costs_no_hit`. The long check that found it passed with the fix while the tap still had its fault. The tap was mended afterwards.
