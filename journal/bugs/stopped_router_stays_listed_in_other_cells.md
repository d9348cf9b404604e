# A stopped router stayed on other cells' lists

**Found by** an independent test (by a model).

**How it showed.** A cell's only router was stopped cleanly and rolled back to 0.2.0. Purges in another cell then waited for it for good.

**Cause.** A router that stopped told only its own cell.

**Fix.** It also sends the list to other cells' routers. `up`'s advice on having fewer stores now mentions `node forget`.

**Test.** `test_a_cells_last_router_tells_other_cells_that_it_has_stopped` in `tests/clusters/test_members.py`.

**Cost.** A router may take up to half a second longer to stop while another cell is cut off.
