# A quiet tenant is now and then refused beside several floods (open)

**Found by** `quillpath-sim pressure`. [Serving the line in its order](../order.md) and [forgiving one cold prompt](../forgiving.md) cured part of it.

**What is left.** Beside fifty mild floods, a tenant at 1% has about one request in a hundred refused. Beside five floods of turns, a tenant at 8% had 0.2 and 1.5% refused on two fresh seeds of three. Two cold prompts at once can be refused as five mild floods begin.
Beside fifty floods of long prompts, or five of huge ones, its cold prompts can wait over 3 s at p90.

**Cause.** A tenant is spared only if the others have far more unserved work than it has. Each of fifty mild floods asks for 2.4% of the fleet, and has about one request waiting, as the quiet tenant does.
In the case of two cold prompts, it had had as much service as each flood, and had more in line.

**Tried,** in twelve simulated runs, of which four held.

- Forgiving a tenant that has nothing waiting ten times as fast, and not four times. Seven held, and so did the scheduler's test. But beside 40 small tenants that pace themselves, a tenant with half of the weight fell from 40% of the fleet to 34%.
- Never shedding a tenant with under half of the mean usage, or giving one under its share more time at the end. Neither changed any miss.

**Cause beside five floods of turns.** As they begin, the quiet tenant has had more service than any of them, so its turns go last and gather. A tenant with more than five requests in line never counted as minor.
Seven of its turns, of 0.17 s in all, were so open to shedding beside floods with 4 s of unserved work each.

**Fix** of that part. A tenant can also be minor with more requests, if the line serves that much work in 0.5 s. On the two seeds, its refusals fell from 1.0 and 1.8% to none and 0.2%.

**Cost.** Such a tenant's requests wait where they would have been refused at once.

**Tried for its cold prompts,** on those two seeds, where they wait 4.9 and 7.3 s at p90 against a limit of 3 s.

| Change | Seconds at p90 | Why not |
|---|---|---|
| Minor tenants go first in line as the fleet becomes full | 4.9 and 7.6 | No gain |
| All tenants are forgiven 4 s at that moment | 2.1 and 5.0 | Three runs that had held then missed |
| In line, a cold prompt does not bear its own tenant's new work twice | 7.0 and 7.4 | More were refused beside mild floods |
| The same at workers | 2.7 and 5.0 | 64 of all 81 cases held, against 65, and none beside fifty floods was cured |

**Given up** on the rest after those attempts. One cold prompt is more than each of fifty floods is served in its whole memory of 16 s, so by that measure its tenant is over its share.
Each rule that forgave it also forgave small tenants that pace themselves, at the cost of a tenant with a large weight.

**Tests.** `a_quiet_tenant_is_not_refused_for_its_service_before_five_floods_began` in `sim/src/pressure` shows the fix. The one after it, and one in `routing/src/scheduler_tests.rs`, are expected to fail.
