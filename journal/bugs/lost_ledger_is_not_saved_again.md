# A running router did not replace a deleted ledger

**Found by** an independent test (by a model).

**How it showed.** `ledger.json` was deleted after a removal. After a clean restart the removed key worked where the file lagged.

**Cause.** The check each second acted only on a whole, older file.

**Fix.** A file that is gone, damaged or lacks anything is written again, together with what else it knew (`crates/node/src/ledger/saving.rs`). A folder that is away is not made again.

**Test.** `test_a_running_router_writes_a_lost_ledger_again` in `tests/clusters/test_members.py`.
