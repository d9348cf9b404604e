# A clock that was seconds off decided between two definitions

**Found by** the author of [the first fix](slow_clock_redefines_model.md) (a model).

**How it showed.** With one router's clock 18 s ahead, the later of two proposals won, and the sound worker was turned away.

**Cause.** A message's age could not be told from a clock's error, so errors under 20 s were believed.

**Fix.** Each end of a link puts its clock into its proof. The other knows between which two of its own readings that was taken, and shifts the dates that come over the link
by the least that explains it. Clocks that agree are never shifted. The rule of 20 s stays for a clock that is set while a link lasts.

**Rejected.** Correcting only clocks that are plainly ahead needs no round trip, but the fast router itself then sees nothing wrong.

**Tests.** `test_a_clock_that_is_seconds_fast_does_not_decide_between_definitions`, and those in `ledger/models/dating.rs`.

**Cost.** Eight bytes each way in a handshake. Definitions that were made within a round trip of each other may still be ordered either way.
