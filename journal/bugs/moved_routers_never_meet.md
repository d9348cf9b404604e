# Two routers that came back at other addresses waited for each other for ever

**Found by** an independent test (by a model) of the fix for [a router that served alone](restored_router_serves_alone.md).

**How it showed.** Two routers with no store and no `--join` were killed, and returned at other addresses. Their worker dialled both, yet both gave 503 and advised `node forget`.

**Cause.** A router heard a worker's list of routers only once it had admitted that worker, and it admits none until it has caught up. The timer had hidden that circle.

**Fix.** Before a waiting router turns away a node that has the whole secret, it reads the routers that the node has named. Workers already send those after their hello, so no message is new.

**Cost.** A hello is held for 3 s first, so such routers meet that much later.

**Test.** `test_routers_that_return_at_other_addresses_meet_through_their_worker` in tests/clusters/test_moved_nodes.py.
