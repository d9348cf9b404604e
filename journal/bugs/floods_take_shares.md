# Floods took a quiet tenant's share of the caches

**Given up.** For floods that repeat their prompts. One attempt on the worker was built and undone, since it took all hits from a tenant in plain use. None was built for the store, which sees the same writes from a flood and from a busy tenant.

**Found by** an earlier check (by a model).

**How it showed.** Five tenants that sent unique prompts emptied a worker of a tenant that held a tenth of it. One that sent each prompt twice took half of a quiet tenant's share of a store.

**Cause.** Both were prices that `eviction.md` and `store-eviction.md` had accepted. A worker restrained only a tenant with over a quarter of its memory. A store let any tenant that showed reuse take half of a share, so that finished conversations would not hold it.

**Fix.** On a worker, tenants whose blocks are mostly computed there and used at most twice count as one, once they hold half of it. The largest of them then loses in place of a tenant below its share. In a store, reuse takes from a share only what has lain unused for an hour or two. No flood can hurry that clock. That still left the quiet tenant only two thirds: a worker that evicted blocks which the store had dropped wrote them back, and that counted as a miss, with a miss's claim on others' shares. It no longer does.

**Test.** `test_floods_take_nothing_from_a_tenant_that_holds_less_than_its_share`, `floods_that_are_each_small_leave_another_tenant_its_share` and `no_flood_takes_another_tenants_share_until_that_has_left`.

**Cost.** A worker counts its runs once more at each review. In a store that turns over within two hours, a large tenant grows into small ones' shares only by missing blocks. We did not measure that.

**Other ways.** Strict equal shares cost 191% more compute, against 19%, when tenants were uneven. So the rest of those two rules stays: floods that use each prompt three times can still share a worker, and a tenant that loops over more than a store holds can still take half of a share.
Two rows of the first test show those, and are expected to fail.

**Why the store's half stays.** A tenant that sends its prompts again after they were evicted may be a flood, or a busy tenant beside idle ones. A store sees the same writes from both. `idle_tenants_give_way_to_one_that_misses_its_blocks` needs the idle tenants to lose, and this bug needs them to keep their shares. A loop that is larger than the whole store could be told apart, since it gains nothing, but the flood need only be a little smaller. Stopping once the tenants above their share hold half of the store would lock the busy tenant out of the other half. We built neither.

**Tried and undone on the worker.** Its rules were taken out, so that any tenant within its equal share kept what it had used in the last hour. That cured the worker's row, and read 16% more from the store on 60 simulated workers with a large working set.
But an independent test (by a model) had 19 tenants use a prompt three times and leave. An active tenant that needed a fifth of the cache then got no hits at all, where it had got all. That takes only plain use, so it is the worse bug.
