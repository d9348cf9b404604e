# A purge misses a secret that no running node remembers

**How it shows.** A cluster changes its secret and loses its routers' folders while a store is stopped. A tenant is purged. The cluster then goes back to the old secret, the store returns, and the tenant hits its old blocks. No other tenant can.

**Cause.** A purge is written in the book of every secret that the router knows. This one knew only the new secret.

**Fix.** The store's [list of members](purge_lost_with_every_ledger.md) now shows that it knew a router of this name. If it also has another nonce, the cluster has come back to a secret that it had forgotten. The router then repeats, under that secret, the purges of every secret that the store never had. Doing so at every change of secret was dropped: it would erase what once-purged tenants had stored under the old one.

**Test.** `test_a_purge_holds_under_an_old_secret_that_only_a_stopped_store_knew` in `tests/tenants/test_removals.py`.

**Cost.** If the router's address has changed too, the store is turned away until `quillpath node admit`.
