# A quiet tenant's cold prompt was refused beside a mild flood of short jobs

**Found by** an independent test of clients' records (by a model).

**How it showed.** One tenant sent prompts of under 2,000 tokens at 1.15 to 1.3 times the fleet's compute. Another sent 20,000 or 30,000 tokens
every several seconds, and now and then got 429, as `over_share` or at its deadline.

**Cause** (from reading). Blame went by the tokens that a tenant added to the door's queue, where one long prompt can outweigh a mild flood. And while that prompt was held, its own
wait raised its tenant's usage, until it could no longer pass the flood's jobs.

**Fix.** Beside tenants that add many requests, one that adds fewer than two is not blamed. A lone request's wait counts only against its tenant's next.

**Tests.** `one_long_prompt_is_not_blamed_for_a_flood_of_short_ones` and `a_lone_requests_wait_counts_only_against_its_tenants_next` in `admission/tests.rs`.

**Cost.** Beside a flood, a tenant that adds under one long prompt a second is not shed, so those wait for their turn or their deadline.
