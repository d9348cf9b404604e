# A lost folder gave a canary other sessions

**Found by** an independent test (by a model), with random histories of shares.

**How it showed.** After `v2=20`, `v3=20` and `v2=0`, the cluster restarted with an empty router. v3 kept its share, and none of its 21 sessions.

**Cause.** Stores brought the shares back, but not the model's listing, which had the lots.

**Fix.** `share` also records the lots beside the shares, [as cells do](canary_in_second_cell_swaps_sessions.md). A version that a listing does not name yet starts from those.

**Test.** `test_a_canary_keeps_its_sessions_when_the_routers_lose_their_folders`.

**Cost.** None.
