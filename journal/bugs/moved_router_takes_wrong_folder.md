# A router that moved took a namesake's folder, or none

**Found by** an independent test (by a model). 0.2.0 fails too.

**How it showed.** A removed key worked again after a router with no `--data` changed its addresses. Either another cluster had the same secret file, or one had started on its old ports.

**Cause.** One file in common counted as much as two. And a node that took a folder wrote over the note of whose it had been.

**Fix.** Files in common are counted, and a folder keeps the last 256 paths that its nodes had. A node whose folder is in use gets a copy of the record. [A third trigger](router_returns_to_stale_folder.md) is open.

**Test.** `test_a_moved_router_keeps_its_removals_though_a_namesake_had_something_of_its`.

**Cost.** A cluster that starts on a stopped one's ports still shares its ledger, as in 0.2.0. So the copy may list that cluster's nodes, and purges then wait until they are forgotten. Usage is not copied.
