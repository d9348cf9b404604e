# A cell that loses most of its workers keeps its conversations, and refuses them (open)

**Found by** an independent test of 0.3.0 (by a model). The cause is from a reading of the code.

**How it shows.** Two cells of 8 workers were each a quarter busy, and 7 of b's died. A quarter of all turns got 429 for the 70 s that were watched, with hardly any decline, while cell a stayed a quarter busy. When all 8 were killed, no request was refused.

**Cause.** `Places` keeps a known conversation at home for good, even one whose cache has died or whose every turn is refused. A 429 is never tried elsewhere (`go_past`). Only the cell's weight moves a conversation, and that waits 30 s (`SHRINKING` in `policy/helm.rs`) and then ramps over `--cell-ramp-s` (300 s).

**A fix that the cause suggests,** not tried. Offer a conversation that its home would refuse to a cell with room, and note its new place.

**Test.** `test_a_cell_that_has_lost_most_workers_lets_refused_conversations_go`, which is expected to fail.
