# A quiet tenant's cold prompts were refused beside a mild flood of short jobs

**Found by** an independent test of clients' records (by a model).

**How it shows.** One tenant sends prompts of under 2,000 tokens at 1.15 to 1.3 times the fleet's compute. Another sends 20,000 or 30,000 tokens
every several seconds, and now and then gets 429, as `over_share` or at its deadline. That was so in 3 of 24 random runs.

**Cause** (from reading). Blame goes by the tokens that a tenant adds to the door's queue, where one long prompt can outweigh a mild flood. And while that prompt is held, its own
wait raises its tenant's usage, until it can no longer pass the flood's jobs.

**Tried and undone** (e40ddfb). A tenant that added fewer than two requests was not blamed beside a flood, and a lone request's wait counted only against its tenant's next. The failing seeds passed.
But a second test (by a model, `long_flood_escapes_blame`) sent 100,000 tokens every 1.2 s, which never came to two. That flood was hardly shed, and a quiet tenant was refused in 3 runs of 8, and in none before.

**First fix.** A tenant that has only one request open is not shed for want of workers, while tenants have more than two each on average. So a flood gains one request at most, and a crowd of tenants with one each is still shed.
A lone request's wait again counts only against its tenant's next. The quiet tenant was refused in 1 of 16 seeded runs of 50 s, against 8 before. Beside the flood of 100,000 tokens it was refused in none of 6, before or after, and as much of that flood was answered.

**Second fix.** A tenant with two or three prompts open was still refused. It is now spared too, if it has fewer requests open than the mean and has lately asked for under half of an equal share of the work, by its weight.
Work counts whether or not it is served, so a flood of long prompts does not escape. In 40 simulated runs, 20 of its prompts were refused before, 9 with only the shedding changed, and none once its present wait was left out too.

**Cost.** A flooding tenant's first few requests may wait until their deadlines, where they were refused after 0.25 s.

**Tests.** `a_quiet_tenants_long_prompts_are_answered_beside_a_flood_of_short_ones` in `sim/src/overload.rs`, and the last three in `admission/tests.rs`.

**Found again.** A third test (by a model) used two real workers, where the simulator's test has four. A tenant that asked 22% of the fleet had 2 or 3 of its 8 prompts refused, against 3 at 6be979a and 2 at 9bb35fe. On four workers it had none of 12.
The likely cause is that a tenant between half of its share and the whole is not spared. `test_a_tenant_that_asks_less_than_its_share_is_answered_beside_a_flood` in `tests/overload/test_open_waits.py` shows it.

**Closed** by [calling requests in the line's order, and forgiving idle tenants sooner](../order.md).
