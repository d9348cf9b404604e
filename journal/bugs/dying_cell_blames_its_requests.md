# Requests are blamed for a cell whose bridges die in turn

**Found by** an independent test (by a model).

**How it showed.** Three bridges were killed 0.3 s apart, beside an idle cell. Of 18 harmless requests, 7 got a 502. 0.2.0 answered all.

**Cause.** A request moves to the next doomed bridge, and two lost links count as two engines that it may have broken. Since the fix of `killer_request_tours_cells`, that count holds in all cells, as it does in one.

**Given up.** No fix can also keep the promise that a request which breaks engines reaches only two. Take two runs with the same requests. In one, two hosts die by chance while their engines have them. In the other, one of the requests kills both. Routers see the same in both, so they do the same. To answer every request in the first run, they must send the killer to a third engine in the second.

Trying them one at a time would spare the others, but not that engine. That a request ran well for a while proves nothing, since memory can run out at any token. The promise wins, as without it one request can bring down every cell.

**Test.** `test_requests_outlive_a_cell_whose_bridges_die_one_after_another`, which is expected to fail.
