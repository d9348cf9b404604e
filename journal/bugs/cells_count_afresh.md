# Each cell counted a moved request afresh

**Found by** an independent test (by a model).

| How it showed | Cause | Fix |
|---|---|---|
| A request that kills hosts took all six engines of three cells. Unstreamed, it took four | A cell that has lost its last engine passes its requests on, and the next began again at no faults | The first router says that one has failed. The answering router warns it before the second gets the request, and after that one's loss it goes nowhere |
| A stream of 200 tokens that moved at 150 was charged for 350 | The last cell took the engine's usage, which covers the whole answer | Strides carry the count so far, and the next cell leaves it out |
| The next cell charged for the prompt twice | A stream that was taken over had no sources, so the engine's count was added to the bridge's | It takes those of its first bridge there |
| A stream was cut if its second cell died just after the first | It spent its last move on the first, which still seemed to be in reach through others | A cell that it has left stays shunned for 2 s |

**Rejected.** Reporting a fault once it has happened races with the pulse that says the cell has no workers. Counting every lost cell would refuse
innocent requests at a router that is itself cut off.

**What holds.** A lost router is not held against a request, so one that also kills routers can reach more engines. Each cell counts one request and the
prompt tokens that it computed, and a cell that is cut off charges for tokens that nobody got. A killed router's part is in no log.

**Test.** `tests/test_cell_moves.py`.
