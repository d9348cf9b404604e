# A prune passed over a cell whose tenants file had a mistake

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** Another cell's router had started beside a slip. `tenant prune --yes` found nothing to prune, although that cell held a deleted tenant's blocks.

**Cause.** A router that did not know its tenants answered with an empty list.

**Fix.** It answers that it is pending. Another router of its cell can still answer.

**Test.** `test_a_prune_waits_for_a_cell_whose_router_cannot_read_all_of_its_file` in `tests/clusters/test_members.py`.

**Cost.** A prune also fails where a cell's routers have no tenants file.
