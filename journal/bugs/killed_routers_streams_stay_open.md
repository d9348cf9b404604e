# A killed router's streams stay open in another cell (open)

**Found by** an independent test (by a model), in a record of cells. It is a regression: it came with keeping engines' streams across closed links, and 0.2.0 does not have it.

**How it showed.** A tenant with `open_requests = 4` had four streams from another cell's engine through a router that was killed. It then got 429 for 9 s, though the engine had finished all four after 2 s. In one cell it was answered at once. No answer or bill was wrong.

**Cause.** A home cannot tell a killed router from a closed link. `pass_on` in crates/cells/src/replying.rs waits `LONGEST_CUT` for the stream to be resumed, and does not poll the reply meanwhile. So the reply keeps its permit.

**Open.** No fix was tried. The permit could be given up for the wait and taken again at a resumption, even past the limit. That needs a way from the link to the reply's tally, and lets a tenant exceed its limit whenever a link closes. A shorter wait would end streams that can finish today.

**Test.** `test_a_client_whose_router_is_killed_can_send_again_in_its_streams_cell` is the expected failure.
