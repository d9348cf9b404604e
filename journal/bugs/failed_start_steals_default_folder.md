# A start that failed left an empty folder, which the router then took for its own

**Found by** an independent test (by a model). 0.2.0 loses its folder in any move.

**How it showed.** A router without `--data` was started at new ports while the old one still had `--admin`, and exited with 1. Once the old one had stopped, the next start had an empty ledger. A removed key worked from an old tenants file, until another node brought the ledger.

**Cause.** A node chooses its folder before it binds its ports. Beside a running namesake it made a new one, and noted its files and address there. That folder then resembled the router more than its own did.

**Fix.** If a router or bridge fails before it has bound all its ports, it deletes the folder that it has just made, and puts the address's link back.

A second independent test (by a model) found that a write which is under way can leave a stub of that folder. The stub then counted as a namesake. So a folder with no `node.json` and no link is now ignored. It also found that the loser of two starts at once deleted the folder that the winner had come to share, in 3 of 30 tries. So a folder stays if another start has noted itself there.

**Tests.** `test_a_moved_router_keeps_its_removals_though_its_first_try_failed` and the two unit tests that begin `a_start_that_fails`.

**Cost.** None is known. A start that is killed in that moment still leaves its folder.
