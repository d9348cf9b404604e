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

**A request that killed routers too** still reached an engine in every cell, since no home lived to report the fault. A home now tells the first router before it gives a request to a bridge, and a link that closes after that counts as a fault. Silence does not, so a router that is itself cut off blames nobody. Before it refuses a request, the first router waits up to 2 s, and leaves out each router that answers again.
The cost is that an engine's answer which has not begun, and loses two routers by chance, gets a 503. One that loses a router and then an engine gets a 502. The warning is not acknowledged, as that would cost each request a round trip, so it can be lost on a link that is behind. [A later fix](two_lost_routers_refuse_beside_idle_cell.md) asks after the bridge instead of the router.

**What holds.** Each cell counts one request and the
prompt tokens that it computed, and a cell that is cut off charges for tokens that nobody got. A killed router's part is in no log.

**Test.** `test_a_request_that_kills_whole_cells_reaches_two` and `test_a_request_is_not_blamed_for_routers_that_only_lost_their_links`.
