# A cell of canaries ignored their share

**Found by** an independent test (by a model).

**How it showed.** With v1 in one cell and v2 at 0% in another, v2 answered 55 of 100 sessions, even after a rollback.

**Cause.** A home drew a session's version among its own engines only.

**Fix.** Cells describe their engines to each other. A home chooses among all of them by the rules of one cluster, with lots that every cell works out alike. If only other cells have an engine for that choice, it names them, and the first router goes there. That is not counted or logged as a refusal. `share` knows every cell's versions.

**Test.** `test_versions_in_different_cells_take_their_shares_and_the_same_sessions_at_any_router`.

**Cost.** A request that is passed on is read and tokenised twice. Routers' profiles are larger.

**Rejected.** Drawing at the first router would have it parse every body. Dealing the fleet's lots into each cell's ledger would have routers with different views overwrite each other.

**Tried.** Joining every cell's own lots gave two routers different sessions for a moment after `share`, until each had heard the other's new lots.

**Open.** Where no cell runs every version that has a share, lots have no history, and follow the versions' names. The lots would have to be kept with the shares.
