# A lagging file gave a revoked key the last holder's cache

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** Both routers listed A. One read "AB", served the tenant's first request, and read "A" and then "B". The other read "AB" late, and then "B", which hit the prompts of A.

**Cause.** The second router met the holder with its old "A", so its own trail was "AB, A". It took that drop for one that it had seen, and its late "AB" for putting the key back. Its longer trail then accounted for the broken one.

**Fix.** A router remembers which keys its own file has listed, and can put back only those. Any other step that brings a key back is marked as [a new router's is](stale_file_restores_revoked_key.md), and fills no gap in another trail.

**Cost.** A tenant goes cold if only such a router reads that a key is back, and another skips to its being the only key ([put_back_at_newer_router](put_back_at_newer_router.md)).

**What is left.** Until a router that saw the revocation reads the hand-over, the lagging file counts as the newest, as a new router's does.

**Test.** `nor_does_one_at_a_router_that_met_the_holder_after_the_addition` in `crates/core/src/ledger/tests/lags.rs`.
