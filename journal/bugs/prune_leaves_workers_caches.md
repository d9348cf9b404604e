# A prune misses a name that only workers hold, if it left the file before the router first ran (open)

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** With no store, `tenant prune --yes` found nothing to prune and exited with 0. The entry returned, and hit 3,984 of 4,000 tokens.

**Cause.** Only stores were asked for names. Workers and engines cannot say whose blocks they hold.

**Fix.** Each router now keeps the names that its tenants file has had, in `listed-names.json`, and a prune adds those that have left. A name is dropped once it is removed, or purged after a prune has found it, so a prune [asks every router](pruned_name_is_listed_again.md). The router's table of served names would not do: it has only its own requests, loses some, and ends at a restart.

A name that left the file before the router's folder had this list is still missed, unless a store holds it. So is one that only some cells have had: a first version took each cell's word alone, and erased a tenant that another cell still listed. To end that, the list must be in the ledger, or routers must pass it on.

**Cost.** A router holds up to three more copies of the list of names, and writes it in the background when a name comes or goes. Requests pay nothing.

**Test.** `test_a_prune_erases_what_only_workers_hold` passes, and `test_a_prune_erases_a_name_that_left_the_file_before_its_router_had_a_folder` is an expected failure in `tests/operations/test_orders.py`.
