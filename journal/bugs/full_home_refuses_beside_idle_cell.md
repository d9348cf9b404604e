# A home whose memory is full refuses new conversations beside an idle cell (open)

**Found by** an independent test of 0.3.0 (by a model). The cause is from a reading of the code.

**How it shows.** Cell b's 6 workers each held one long stream, and cell a, in the same region, had 6 idle workers. A new conversation waited 9.3 s and got 429, and so did every retry. The same 12 workers as one cluster answered in 2 s.

**Cause.** `Map::relief` goes by `CellQueue::seconds`, which has compute, seats and requests at the door, but no memory. `Cells::spill` is asked once, before the request waits, and `Places::note` makes its answer stick for retries. `go_past` tries no other cell after a 429.

**A fix that the cause suggests,** not tried. Count the wait for memory in a cell's queue, and place a refused conversation afresh.

**Test.** `test_a_home_whose_memory_is_full_passes_new_conversations_to_an_idle_cell`, which is expected to fail.
