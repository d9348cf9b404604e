# A killed router's open requests are never billed (open)

**Found by** an independent test (by a model). The cause is inferred from what it does.

**How it shows.** A client had had 241 tokens after a prompt of 8,000 when its router was killed. The request log had no line for it, even after a restart.

**Cause.** A request's line is written only when it ends.

**Proposed fix,** not tried. Note open requests and their progress in the router's folder, and write their lines at its next start. That costs writes for each request, and has to be timed.

**Test.** `test_a_stream_that_is_open_when_its_router_is_killed_is_billed`, which is expected to fail.
