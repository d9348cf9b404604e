# The fault check took a failed handshake for a removed key that worked

**Found by** `bench/run faults --only fleet`, as the breach "a removed key is refused" at one router.

**Cause.** The check's, since 0.2.0. It asked every router over plain HTTP, but one serves HTTPS, and it took any error but a 401 for the key's acceptance. It passed only when its pool had an encrypted connection to that router. With the error printed, two of four removals showed a TLS alert of seven bytes, and none a 200.

**Fix.** It asks each router at its own URL. Any answer but a 401 is still a breach.

**Test.** `bench/run faults --only kill-all-routers,cold-start,replace-tenant`.
