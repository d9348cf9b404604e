# A store's secret also admits a worker (open)

**Found by** a reading of the source, and repeated with a bridge that was given a store's secret file.

**How it shows.** Stores are not trusted with blocks, and cannot forge one. But whoever controls a store has the cluster's secret, and can join as a worker, read prompts and give any answer.

**Cause.** Every link proves the one secret, and a node names its own role afterwards.

**Why it is open.** Asking workers for the block secret would not do: routers do not have it, and nor do bridges without the plug-in. Stores need a credential of their own, and every listener must then limit what
such a peer may say, including in the ledger that stores trade. Stores also derive the seed of block keys from the cluster's secret. That changes the handshake and every deployment's files, and was not attempted.

**Test.** `test_what_a_store_is_given_does_not_admit_a_worker`, which is expected to fail.
