# Going back a release gave a removed tenant's cache to the next holder

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A cluster went back to 4998ff3 just after a tenant was deleted. The name's next holder hit the old one's prompts, on that
release and after the next upgrade.

**Cause.** A release takes a state file that it cannot parse for a damaged one, and starts without it.

**Fix.** Those releases do stop at a file that they cannot *read*. So once a router has saved `roster.json`, it makes their `tenants.json` a folder.
Their `up` writes over `ledger.json` before its router stops, and that would look like an upgrade which had yet to give out the old caches. So a marked folder's
ledger is never taken for an earlier release's.

**Cost.** Going back needs new folders.

**Test.** `test_a_ledger_that_an_earlier_release_has_written_over_gives_out_no_cache` in `tests/versions/test_upgrade.py`.
