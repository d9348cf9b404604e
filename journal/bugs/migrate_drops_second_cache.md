# A migration dropped one of a tenant's two caches

**Found by** an independent test (by a model).

**How it showed.** Under 92908b1b an old store had joined late, and that release served both caches. After `tenant migrate`, which reported success, the older was cold.

**Cause.** An entry has one id, and the migration chose one of the living holders.

**Fix.** The migration writes the further ids into `id_from`. A router gives each request the cache that has most of its prompt, as it does without a tenants file. The ids count only while `id_check` fits, so they pass to no other customer.

**Test.** `a_tenant_keeps_each_of_its_caches_until_its_keys_are_edited_by_hand` in `crates/api/src/tenants/migration/tests.rs`.

**Cost.** Such a tenant's prompts are hashed once more for each of its caches, until the further ids are deleted.

**Other ways.** Failing until the operator chose one cache was built first. It still lost the other.
