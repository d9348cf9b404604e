# A request bounced between two full holders, beside an idle worker

**Found by** an independent test of the core (by a model).

**How it showed.** Two workers held a prompt of 100,000 tokens, and had too much else pinned to pin it. Each handed it
back in turn until the deadline.

**Cause.** A router cannot tell which of a worker's blocks are pinned, and assumes that the prompt's are. After a
hand-back it passed over only the one worker that had refused last.

**Fix.** After a third hand-back, the next search also passes over every worker that lacks room for the whole prompt. If
there is no other, the search after it is as hopeful as before. Remembering each worker that refused would be simpler,
but tries take 0.25 s, so forty holders would outlast the deadline.

**Tests.** `a_request_that_its_holders_cannot_pin_goes_to_a_worker_with_room_for_all_of_it` in `routing/tests/waits.rs`.

**Cost.** Where memory is short everywhere, a request that was handed back three times may wait 0.25 s more.
