# A cell of 0.2.0 confirmed a share that it lacked

**Found by** an independent test (by a model).

**How it showed.** `share v2=0` exited with 0, and v2 gave about half of the other cell's answers for up to 3 s more.

**Cause.** Release 0.2.0 reads shares from models, which an order to another cell leaves out. It confirmed an empty order.

**Fix.** For a share, another cell's router that does not name itself in its answer is pending.

**Test.** `a_share_is_pending_while_any_router_of_another_cell_cannot_read_it` in `crates/directory/src/purging.rs`.

**Cost.** `share` exits with 1 until every other cell's routers are upgraded, though it takes effect.
