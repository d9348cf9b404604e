# Open answers stay on a silent link, though a third cell reaches their home (open)

**Found by** an independent test of 0.3.0 (by a model). The cause is from a reading of the code.

**How it shows.** Of three cells, only one served a model, and its link to another fell silent. New requests went through the third within 3.5 s. Open unstreamed answers got 503 (4 of 4). Streams were silent for 9.1 to 9.4 s, and 3 of 12 ended in an error. After a cut with resets, all went on within 0.5 s.

**Cause.** At `InDoubt`, `Journey::next` asks the same cell again only if `Cells::reaches`, which takes only direct routes, and `leave` wants another cell. So the answer waits for `LONGEST_CUT` to close the link, at about its deadline.

**A fix that the cause suggests,** not tried. Let an answer in doubt take a route through a third cell, as new requests do.

**Test.** `test_open_answers_go_through_a_third_cell_when_their_link_falls_silent`, which is expected to fail.
