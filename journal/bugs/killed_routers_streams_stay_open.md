# A killed router's streams stay open in another cell

**Found by** an independent test (by a model), in a record of cells. It is a regression: it came with keeping engines' streams across closed links, and 0.2.0 does not have it.

**How it showed.** A tenant with `open_requests = 4` had four streams from another cell's engine through a router that was killed. It then got 429 for 9 s, though the engine had finished all four after 2 s. In one cell it was answered at once. No answer or bill was wrong.

**Cause.** A home cannot tell a killed router from a closed link. `pass_on` in crates/cells/src/replying.rs waits `LONGEST_CUT` for the stream to be resumed, and does not poll the reply meanwhile. So the reply keeps its permit.

**Fix.** A stream whose link has been closed for 0.5 s gives up its place among the tenant's open requests, and takes it again if it is resumed, even past the limit. Within a cell, a router that is out of reach loses its places in the same way. The half second keeps the limit whole while a live router dials again. A shorter wait for the resumption was not taken, since it would end streams that can finish.

**Cost.** While a link stays closed, the tenant can open as many more requests as it has streams on that link. Routers that cannot reach each other were already allowed that.

**Not covered,** by a reading of the code: a stream that comes through a third cell, because the link between its own two has failed as well. The home's link then stays open for the 9 s, and no message tells it of the loss.

**Tests.** `test_a_client_whose_router_is_killed_can_send_again_in_its_streams_cell` and `test_a_stream_counts_again_once_its_router_is_back_in_reach`.
