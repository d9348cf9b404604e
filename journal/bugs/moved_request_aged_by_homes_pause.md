# A request that moved to a woken cell was refused early (partly open)

**Found by** [`bench/run faults --cells`](cell_fault_runs.md).

**How it showed.** A request was sent 0.4 s after one cell had woken from a pause of 8.5 s. A cut then made its first router ask again, and it got a 429 at once, after only 5.0 s.

**Cause.** A router [ages what came during or just after its pause](aged_after_long_pause.md) by up to 5 s, unless it knows how long that lay in its socket. For another cell's request it took that to be unknown, and went by when the request had first come to the fleet. But such a request brings its age, to which the home has already added its time in the link.

**Fix.** Another router's request counts as having lain in no socket.

**Test.** `test_a_request_that_moves_to_a_cell_has_not_waited_through_that_cells_pause`, which got a 429 after 4.9 s in four runs of four without the fix. Requests that were sent to a hung engine during and after a home's pause of 1.7 s are now refused after 9.1 to 9.3 s. Those just after it had been refused after 7.5 s.

**Cost.** None.

**Left.** In another run, five requests were sent to the paused cell's own routers, between 2.3 s before they woke and 0.3 s after. All were refused as a cut was noticed, after 5.3 to 7.9 s. From the code, the first router counts a request's time in the socket as it forwards it, and its own cell counts the pause again if the request comes back. That was not reproduced, and no fix was tried. Only the ageing itself has an expected failure.
