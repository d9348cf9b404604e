# Log lines stayed in the folder of a router that `up` no longer started

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** Two routers answered 40 requests while the log's disk was full. After a start with `--routers 1`, `usage` billed 20.

**Cause.** The router that stayed got the other's ledger, but not its waiting lines.

**Fix.** `up` moves those too, and syncs them before it deletes the old files.

**Cost.** `up` does not start if it cannot move them.

**Test.** `test_the_waiting_log_lines_of_a_router_that_is_left_out_reach_the_log`, in `tests/operations/test_orders.py`.
