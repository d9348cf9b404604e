# A router with a full disk left the list, and forgot that

**Found by** an independent test (by a model).

**How it showed.** It got SIGTERM, told the others that it had left, and could not save that. A removal succeeded without it. At its next start it believed that it was listed, and took the removed key.

**Cause.** It struck itself off in memory, from where every linked node hears at once, and saved afterwards.

**Fix.** The strike is written to the file first, and becomes part of the ledger in memory only then. A router that cannot save within 5 s logs that and stays listed, like a killed one. If the write lands later, the router merely waits for a member at its next start.

Ending [the timer](restored_router_serves_alone.md) would not have been enough: the router would still have told other starting routers that its folder had every command.

**Cost.** One more sync before a router exits, or 5 s if its disk fails.

**Test.** `test_a_router_that_cannot_save_that_it_leaves_stays_listed` in tests/clusters/test_second_lives.py.
