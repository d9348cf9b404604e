# The request owns its attempts

**The problem.** The router and the simulator each drove the request's state machine, and each kept its own copy of the attempts: a current one, and a list of spares that had to match the machine's by position. A step said only that "the attempt ended", and the driver worked out from a count whether it had become a spare. Two more entry points, `hear_spare` and `falls_back`, had to be called in the right order before a step.

A design review (by a model) found that the copies had drifted. The simulator kept one spare where the router kept three, never fell back to one, and did not tell a request that a spare's link was lost. Three decisions lived only in the router's driver, where no unit test reached them: refusing a request whose key had just been withdrawn, leaving a worker whose link was slow, and naming the error of an unread stream.

**Options.**

| Design | Verdict |
|---|---|
| Share one driver between router and simulator | The router's awaits lookups and tokenising, and the simulator has no runtime. What they can share is the state machine |
| Make `Request` generic over the driver's handle, so that no map is needed | Dropping a handle cancels a job in the router, but the simulator needs its network for that. Starting one is asynchronous |
| Ids, and one queue for commands and for the client's tokens | The simplest contract, but every token would be copied through a queue whose entries are as large as a route |
| Ids, a queue of commands, and the client's output as the step's result | Chosen. A token costs a comparison of ids and a look at an empty queue, and allocates nothing |

**The contract.** Each `Start(id)` is followed by one `Cancel(id)` or `Forget(id)`, and a request that is over has no attempt open. `Attempt` is no longer `Copy`, so one cannot be a lead and a spare at once. A seeded test gives 2,000 requests random news of any open attempt and checks every command.

`Choose(id)` says whose output the client gets. The driver used to infer that at every token. It is what billing only the winner of two attempts, or moving a stream, will need.

**What changed in behaviour.** News of a spare is now an ordinary step, so a pause of the router is noted before the spare's report and not after it, as it always was for the lead. The simulator behaves as the router does.

**Not measured.** A token's path lost work (the loop over spares, `falls_back`, and the handling of the worker's name) and gained none that allocates, locks or reads a clock. It was not timed apart from the whole router.
