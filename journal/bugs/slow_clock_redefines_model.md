# A wrong clock decided between two definitions

**Found by** independent tests of clients' records and of losses (by models).

**How it showed.** After a split, a later definition from a router with a slow clock won, and every sound worker was turned away. A
`redefine` was undone when a router with a fast clock returned with an earlier one.

**Cause.** Definitions that were made apart are ordered by their makers' wall clocks. A counter cannot replace those, since neither maker knew of the other.

**Fix.** Each node keeps a definition's time on its own clock too. A ledger that is sent says what the sender's clock read, and the receiver shifts the
time if that is over 20 s from its own. A node whose definition is about to lose only by the makers' clocks gives it a new date, which then wins
everywhere. The merge itself is unchanged, so copies still agree in any order.

Merging by the shifted times would be simpler, but nodes would order near ties differently, for good. A definition also names the one that it meant to
overrule. Without that, setting a fast clock right would bring back an order that had knowingly been replaced.

Smaller errors [are measured by each link](slightly_fast_clock_redefines_model.md). Definitions that an earlier release saved are believed. A node that is
paused for over 20 s with such a message unread takes the pause for a wrong clock, and may then keep the later of two proposals. All nodes still agree.

**Tests.** `test_a_fast_clock_does_not_decide_between_definitions_that_were_made_apart`, and those in `ledger/models/dating.rs`.

**Cost.** Up to 30 bytes for each model in a ledger that is sent.
