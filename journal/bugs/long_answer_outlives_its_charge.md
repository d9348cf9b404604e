# A long answer stopped counting against its limit

**Found by** an independent test (by a model).

**How it showed.** With a limit of 6,000 and one answer of two minutes, a tenant got 9,001 tokens within 60 s.

**Cause.** The whole estimate was charged to the request's first second, and expired a minute later.

**Fix.** Every second, the unsent part of each estimate moves to the present second. One message, `Change::Redate`, does both halves of the move, so no verdict sees the tokens twice or not at all. A refund first moves back to the first second, so a router of 0.2.0, which passes over the moves, counts as it always did.

**Test.** `tests/tenants/test_late_charges.py`, and that of `crates/directory/src/quota/unsent.rs`.

**Cost.** About one message a second to each router, for each tenant that has an output limit and open answers. `Retry-After` cannot know how long those will go on, and can be early by that much.
