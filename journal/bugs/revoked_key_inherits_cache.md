# A key that was revoked unseen got the cache when the name was handed to it

**Found by** two independent tests of the [holders](name_handed_over_between_reads.md) (by models).

**How it showed.** The file went "A, AB, A", and the router was replaced by one with an empty folder at the last step. The name was then handed to B, which hit A's prompts.
A first fix marked such keys as doubted. It leaked in four more ways, and lost caches in three.

**Cause.** A holder had one record for each key, with a rank and a state. That cannot say in which order lists of keys came, so every kind of lag needed a rule of its own.
"A to B" passed for a rotation if B had ever been listed beside A, although nobody had seen "AB to B".

**Fix.** Ranks, doubts and the 3 s wait are gone. A node can know only which lists some routers have read, and each router's own order. So that is what a holder keeps:
*trails* of lists (`crates/core/src/ledger/trail.rs`). A trail whose steps all come in another is dropped, which makes merging a union in any order.

- **Reach.** Keys reach a cache if every trail leads to them through lists that overlap. It is worked out afresh each time, so a skipped step costs nothing once its witness is heard.
- **Erasure** is [another rule](returning_router_erases_rotated_tenant.md), and is final.
- A reading that could be the newest counts as the newest. A new router's file that shares no key with the holder only bars its own keys from joining.

**What was weighed and dropped.** Edges between lists, without order, let an old rotation excuse a later hand-over. Matching a late reading to the earliest equal step
lets two routers that skip different edits hide a revocation. Entering one reading in every later holder begins holders without end while three routers have three versions.

**What cannot be fixed.** An edit that no router reads as a change leaves no trace. And keys get their own earlier cache back if the only word of a holder between came from
a new router, whose file may just have been stale. They see nothing that the other cached.

**Cost.** A holder grows by a step for each change of its keys. A tenant is cold between one router's skip and another's reading of the last step.
Two look-alike histories now [end cold](lagging_file_erases_retried_rotation.md).

These trails were later replaced by [one trail of claims](../holders-trail.md).

**Tests.** `tests/tenants/test_holders.py`, and `test_a_key_whose_revocation_no_router_saw_is_a_strangers` in `tests/tenants/test_tenants.py`. The seeded test in
`crates/core/src/ledger/tests/faults.rs` had looked for earlier holders' caches and wrong erasures only when calm. Its oracle now tracks what each node has been told,
and checks both under every fault. It also checks that late files and cuts leave no cache cold in the end.
