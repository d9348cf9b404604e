# A node read its whole ledger again a second after its start

**Found by** a profile of `test_nodes_link_when_600_000_tenants_have_sent_a_request`, which took up to 6 s of its 8 and had failed twice on busy cores.

**How it showed.** While a worker linked, the router parsed its ledger for a second time, and held two copies.

**Cause.** A node looks every second for a ledger that a restore has put in its folder. It knew no stamp of the file until it had first saved one, so its own file looked new.

**Fix.** It takes the stamp just before it loads the file.

**What is left.** The worker needs about 3.5 s of CPU in a development build to take in 600,000 entries. It also sends them back to the router that it had them from. Leaving that out was not tried, since merging can change what must be passed on.

**Cost.** None.

**Test.** `test_a_router_reads_its_ledger_once_at_its_start` in `tests/clusters/test_large_ledger.py`.
