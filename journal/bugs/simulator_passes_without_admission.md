# The simulator's tests passed with admission switched off

**Found by** an earlier check (by a model).

**How it showed.** Of admission's rules, the simulator's tests needed only the window on the network. No schedule checked how an overload is shed.

**Cause.** The fault schedules allow any refusal within 10 s once a fleet lacks room, and the deadline alone gives that.

**Fix.** A test floods a fleet at four times its pace, beside steady traffic. Each rule was switched off in turn:

| Without | The test |
|---|---|
| Overloads and blame | Fails: refusals take 9.3 s, and other tenants wait 1.7 to 4.5 s at p90 |
| Holding for a long queue | Fails: refusals of long prompts take 9.3 s |
| The cap on a blamed tenant's short jobs | Fails: they wait 3 s and more |
| Shedding at workers, the class for a blamed tenant's long jobs, or the order by usage | Passes. These are left to the core's tests |

**Test.** `a_flood_is_shed_at_once_and_takes_only_what_other_tenants_leave` in `sim/src/overload.rs`.

**Cost.** 3 s of tests.
