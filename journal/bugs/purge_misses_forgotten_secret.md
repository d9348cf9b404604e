# A purge misses a secret that no running node remembers (open)

**How it shows.** A cluster changes its secret and loses its routers' folders while a store is stopped. A tenant is purged. The cluster then goes back to the old secret, the store returns, and the tenant hits its old blocks. No other tenant can.

**Cause.** A purge is written in the book of every secret that the router knows. This one knew only the new secret.

**Why it is open.** The nodes see exactly what they would if a router's folder had come from another cluster that had purged a tenant of the same name. That must [erase nothing](../identity.md), and nothing tells the two apart. Purging again after the return is the cure.

**Test.** `test_a_purge_holds_under_an_old_secret_that_only_a_stopped_store_knew` is expected to fail.
