# A tenant with several long prompts gets half of its weight's share

**Found by** an independent test of waits (by a model). 9bb35fe has it too.

**How it shows.** Eight closed loops of 30,000-token prompts share two workers. Four are of a tenant with weight 4, and four of tenants with weight 1. The first gets a quarter of the answers and not half, and half of its requests are refused at their deadlines.

**Cause.** `Shares::standing` charges a tenant for the time in which it has a request waiting, whatever its weight. One with four requests always has one, so its usage is the highest however little it is served.

**Tried, and not kept.** Dividing its waiting requests by its weight. These are runs of 35 to 45 s on two real workers.

| Case | As it is | Divided by the weight |
|---|--:|--:|
| The weighted tenant's share, above | 23% | 49% in both of two runs |
| A quiet tenant's prompts refused, beside 4 loops of weight 4 or 6 of weight 10 | 0 of 10 | 0 of 10 |
| The same beside 8 loops of long prompts, or 32 of short ones, of weight 100 | 0 of 10 | 4 of 8 |

That charge is all that tells a flood from a quiet tenant, so a flood with a large weight then passed for one. A limit on the divisor would mend the tester's case and not that of the next weight. It was not tried,
and each of several routers sees only a few of a flood's requests, so it may not be safe either.

**Test.** `test_a_tenant_with_several_long_prompts_gets_its_share_beside_tenants_with_one` in `tests/overload/test_open_waits.py` shows it.

**Closed** by [calling requests in the line's order, and forgiving idle tenants sooner](../order.md).
