# A worker with another block secret wrote over good records

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A third worker joined with the wrong secret file. Routers named it as misconfigured and still gave it work. After it had gone, the sound workers could use none of the stored blocks that it had met.

**Cause.** Records that fail a worker's check are replaced, which is how damage heals. A store holds no secret, so it cannot tell who is right.

**Fix.** Routers can tell, by counting. A stand-in worker whose secret is not its model's most common one is told of no stores, from its first message on. It still answers requests. Bridges need no rule, since their blocks' names cover the secret.

**Test.** `test_a_worker_with_another_block_secret_spoils_no_stored_block` in `tests/storage/test_store_handover.py`.

**Cost.** In a tie no worker of that model uses the stores. A router counts all workers at each join and departure. A wrong secret that is alone, or in the majority, cannot be told from a deliberate change, which `lone_wrong_secret_replaces_records.md` takes up.
