# Ordinary edits of keys stopped the cluster

**Found by** an independent test of the operator's tools (by a model). 9bb35fe does not have it.

**How it showed.** 1,000 tenants with 50 keys each had one key rotated 33 times. Every tenant then got 503 for good, since no link could carry the ledger.

**Cause.** A trail keeps every list in full, and a message had 4,096 tenants whatever their size.

**Fix.** Parts are [cut by their bytes](large_ledger_stops_cluster.md).

**What that left.** One shard must still fit 32 MiB. One tenant passes that when the lengths of all the lists that it has had add up to about 1.7 million, as after 84 edits of 20,000 keys.

**Second fix.** With [one trail of claims](../holders-trail.md), past lists are not kept at all, so there are no steps to send as differences. A trail follows at most 65,536 keys of a list, and is closed at 524,288 entries. A large shard is cut between holders.

**Cost.** A tenant that has had about half a million keys starts with an empty cache.

**Tests.** `a_tenant_that_is_given_many_keys_one_by_one_fits_a_message` and the last three in `crates/core/src/ledger/tests/races.rs`.
