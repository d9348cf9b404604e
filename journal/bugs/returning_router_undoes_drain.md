# A returning router undid a drain

**Found by** an independent test (by a model).

**How it showed.** A router that had missed `cell drain`, or lost its folder, gave the cell 48 of 100 requests again.

**Cause.** The order was only in the folders of the routers that heard it.

**Fix.** The ledger keeps each cell's last order with its date, and a router whose course is older follows it.

**Test.** `test_a_drain_outlasts_its_routers_folder_and_a_fill_outlasts_an_old_folder`.

**Cost.** A field in the ledger. An order waits up to 5 s for nodes to confirm it.
