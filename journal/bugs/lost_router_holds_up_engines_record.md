# A lost router holds up an engine's record (open)

**Found by** an independent test (by a model). No fix has been tried.

**Cause.** A bridge asks every router of its `--routers` before the record changes, since one router's disk once proved too little. It does so even for a change to "several tenants", to which no router could object. And it does not know which routers the ledger has forgotten.

**Tests.** Two in `tests/tenants/test_open_records.py` are expected to fail.
