# A worker that was under 3 s old went on using a store that had stopped

**Found by** an independent test of the operator's tools (by a model). 9bb35fe has it too.

**How it showed.** A worker was restarted, and one of two stores was stopped at once. Nearly half of the stored prompts were computed again, and over half of the new ones reached no store.

**Cause.** A router on a new link may not have met every store yet, so its word removed none. A new worker has only new links.

**Fix.** A router also lists the stores that have told it that they are gone. That is knowledge and not silence, so it counts on any link.

**Tests.** `test_a_worker_that_has_just_started_stops_using_a_store_that_leaves` and `a_store_that_has_withdrawn_goes_even_on_a_new_routers_word`.

**Cost.** One more message to each node when a store leaves.
