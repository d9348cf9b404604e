# A quiet tenant is now and then refused beside several floods (open)

**Found by** `quillpath-sim pressure`. [Serving the line in its order](../order.md) cured most of it.

**What is left.** On seed 11, a tenant at 8% had one request of about 870 refused beside five floods of turns, and two beside five mild floods. The other five kinds held.
A tenant at 1% beside fifty floods of turns had 1% refused, and 15% on seed 1. Beside floods of 200,000-token prompts, its cold prompts can wait 5 s at p90.

**Cause** (traced only beside fifty floods of turns). One cold prompt is more service than each flood has lately had, so its tenant goes last for several seconds afterwards.
Letting a tenant save up its unused share for longer is untried.

**Tests.** `a_quiet_tenants_turns_keep_their_limits_as_five_floods_of_turns_begin` in `sim/src/pressure`, and one in `routing/src/scheduler_tests.rs`, are expected to fail.
