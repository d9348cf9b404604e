# The blocks after one that came back stayed without credit

**Found by** an independent test of clients and connectors (by a model).

**How it showed.** An engine evicted the tenth of a prompt's 40 blocks, and a shorter prompt stored it again. The engine would hit all 40, and routers credited 10.

**Cause.** A block that returned had its ancestors credited again. Blocks do not know their children, so those waited until an event named them.

**Fix.** The bridge remembers the blocks that left ahead of credited descendants. When one returns, the next replay's pass credits all that hangs from it, and a hybrid model's chain is then cut back as usual.

**Rejected.** A list of children in every block costs memory always, for what engines seldom do.

**Tests.** `test_the_blocks_after_one_that_comes_back_are_credited_again`, and two in `engine/mirror/tests.rs`.

**Cost.** One pass over the engine's blocks for each replay after such a return.
