# A quiet tenant is now and then refused beside several floods (open)

**Found by** `quillpath-sim pressure`. [Serving the line in its order](../order.md) and [forgiving one cold prompt](../forgiving.md) cured part of it.

**What is left.** Beside fifty mild floods, a tenant at 1% has about one request in a hundred refused. Beside five floods of turns, a tenant at 8% had 0.2 and 1.5% refused on two fresh seeds of three, which was not traced. Two cold prompts at once can be refused as five mild floods begin.
Beside fifty floods of long prompts, or five of huge ones, its cold prompts can wait over 3 s at p90.

**Cause.** A tenant is spared only if the others have far more unserved work than it has. Each of fifty mild floods asks for 2.4% of the fleet, and has about one request waiting, as the quiet tenant does.
In the case of two cold prompts, it had had as much service as each flood, and had more in line.

**Tried,** in twelve simulated runs, of which four held.

- Forgiving a tenant that has nothing waiting ten times as fast, and not four times. Seven held, and so did the scheduler's test. But beside 40 small tenants that pace themselves, a tenant with half of the weight fell from 40% of the fleet to 34%.
- Never shedding a tenant with under half of the mean usage, or giving one under its share more time at the end. Neither changed any miss.

**Tests.** `a_quiet_tenants_turns_keep_their_limits_however_five_floods_of_turns_begin` in `sim/src/pressure`, and one in `routing/src/scheduler_tests.rs`, are expected to fail.
