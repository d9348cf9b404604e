# Idle old router empties caches

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: not in 9bb35fe.

**How it showed.** No store, no tenants file. The longest-running router is cut off from the start and refuses one request. When it links, other tenants go cold. It follows the documented rule.

**Cause.** Weight is uptime, and a 503 settles an origin.

**Fix.** Rival caches of tenants without keys are [chosen for each tenant](empty_store_hides_every_stored_cache.md), so the others stay warm.

**What is left.** The tenant whose request was refused can still go cold, as [with an empty store](empty_first_store_empties_caches.md).

**Test.** In `tests/tenants/test_holders.py`.

**Cost.** That of the lots, 128 bytes for each origin.
