# The ledger grew with every name that had ever been listed

**Found by** an earlier check of the documented promises.

**How it showed.** After 40,000 tenants had come and gone without a request, every node had grown by 150 MB, and one more removal stalled requests.

**Cause.** Each absence left a record of several maps for good, and each change copied them all.

**Fix.** A holder is recorded only at its first request. A dead one is forgotten after a day, once 10,000 others have died since. Purges are never
forgotten. The names lie in 256 shards that copies share, so a change copies one shard, and finding the news skips the others.

**Cost.** A store that is down through both limits keeps a removed tenant's blocks until it evicts them. Only that tenant's own keys could reach them.
A node sends its whole ledger when it links, in one message, which holds about 500,000 tenants.

**Test.** `the_ledger_forgets_old_holders_and_no_purge` in `crates/core/src/ledger/tests/edits.rs`.
