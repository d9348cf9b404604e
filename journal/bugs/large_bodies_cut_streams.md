# A burst of large requests or responses closed a link

**Found by** an independent test of the formats (by a model), and for responses one of field reports.

**How it showed.** Sixteen chats with a picture of 10 MiB each, or sixteen responses of 12 MB, cut every stream on a bridge. The retries closed the link some 70 times more.

**Cause.** A link's only back-pressure was to close at 128 MiB unsent.

**Fix.** Orders and engines' responses that would take the backlog past 1 MiB wait in a line, unencoded, so they share their bytes with the request that is charged for them. The lightest goes first. A heavy one leaves in pieces of 256 KiB, and other messages pass between those. Whoever sent it holds a guard, and dropping that withdraws it, so a cancellation cannot overtake its job. A router counts a worker as heard while the line moves, and a bridge sends progress while it waits. A bridge also stops reading an engine's stream while an event waits.

**Tried.** On paper, each sender wrote its own pieces while it held a turn. But a request whose client reads slowly is not polled, and would have kept the turn. So the link's writer owns the line.

**Test.** `test_a_burst_of_pictures_waits_for_the_link`, `test_a_burst_of_large_responses_waits_for_the_link`, and in `link/tests.rs` those of large and of withdrawn messages.

**Cost.** Pieces are new on the wire. A ping passes a waiting order, so the router's window does not see that queue; the request's deadline still bounds it. A link that is full of lighter messages all the time starves a heavy one until that deadline.
