# A store's secret was enough to purge, close ids and redefine models

**Found by** review.

**How it showed.** A store whose `ledger.json` had been edited emptied a tenant's cache on every node.

**Cause.** Routers merged whatever any node sent.

**Fix.** Routers send a seal with each change: an HMAC, under the whole secret, of the purges, closed ids, nonce, members, shares and engines' records. A store keeps the one that fits its copy. Without it, a store that has only the stores' secret is not believed, and is turned away if it brings a command (`crates/directory/src/doubts.rs`). Its definitions are ignored. A signature on each entry was dropped, since entries merge and a store could not sign the result.

**What is left.** [A router with an empty folder](empty_router_believes_any_store.md) checks no seal.

**Test.** `test_a_store_cannot_make_a_purge_up` in `tests/storage/test_store_ledgers.py`.

**Cost.** A store of 0.2.0 that knows more than a running cluster needs `quillpath node admit`.
