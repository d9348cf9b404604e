# A forgotten router with a fast clock undoes a confirmed definition (open)

**Found by** a second reader (a model) of a changed test.

**How it shows.** A router whose clock is ten minutes fast takes a `redefine` that no other member hears, and dies. It is forgotten, and a later `redefine` exits with 0. When that router returns with its folder, its definition wins.

**Cause.** Of two definitions, a ledger keeps the one with the later time. That is not new, but [a router that waits](restored_router_serves_alone.md) now leads more operators to `node forget`.

**No fix yet.** Definitions need an order that asks no clock, and in which a forgotten member's unconfirmed one loses. Until then, wipe a forgotten router's folder, as the command says.

**Test.** `test_a_forgotten_routers_fast_clock_does_not_undo_a_confirmed_definition` in tests/clusters/test_definitions.py is an expected failure.
