# A fleet that woke from a pause used a drained cell

**Found by** an independent test (by a model).

**How it showed.** All routers were paused for 3 s. As they woke, a drained cell answered 8 to 34 requests beside an idle one.

**Cause.** A router that wakes takes no requests until it has heard from the others. Its first pulse says so, which left them with only the drained cell.

**Fix.** For 2.5 s after it starts or wakes, a router that has only drained cells to choose from holds its requests.

**Test.** `test_a_drained_cell_answers_nothing_after_all_routers_have_stood_still`.

**Cost.** That wait, if the other cells really have no workers.
