# A renewed certificate was never read

**Found by** an independent test (by a model).

**How it showed.** The certificate was renewed on disk in good time. Once the old one had expired no node could join, and `status` said Healthy.

**Cause.** The files were read once, and nothing looked at their dates again.

**Fix.** A thread reads them every second, for links and for clients, and keeps the last sound set. Any node logs an expiry, and a router's degrades health. Workers and stores do not tell routers of theirs.

**Test.** `tests/clusters/test_renewal.py`.

**Cost.** One thread for each certificate. A change of authority takes effect at once, so nodes must trust the new one first.
