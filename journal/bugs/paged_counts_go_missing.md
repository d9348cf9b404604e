# Four ways in which paged counts went missing

**Found by** an independent test (by a model) of the [change to how routers pass counts](../passing-counts.md), before its release. Each let a spent budget be used again.

| How it showed | Cause | Fix |
|---|---|---|
| A router's host booted with its clock past midnight, which was mended a second later | The file's counts expired by that clock, and the router still said that it had them | After a boot it asks for everything |
| A router of 0.3.0 restarted while one other could not dial it | We had guessed that it hears the same routers as its teacher | It is sent everything once on each link |
| A router died, and one of 0.3.0 passed its last counts on | A third that had not yet missed the dead one ignored them, and they were not sent again | They are kept aside, and taken in if the dead one's link ends with nothing more said |
| A router at 150 ms started with none of 150,000 counts | After 6 s it called itself informed, in the middle of its pages | That time does not end until 2 s after the last page, on whichever link |

The first two were guesses in a change that was meant to remove one.

A second such test broke two of our first mends. Taking passed-on counts at once let a late change count twice, which `a_count_that_overtakes_its_own_change_counts_once` now rules out. And the time of the last page was lost with its link, so one reset ended the wait. It also found that [the router's own counts](fast_boot_clock_loses_own_counts.md) are still lost to a fast clock.

**Tests.** `test_a_router_whose_host_boots_with_a_fast_clock_gets_the_days_counts_again`, `a_pupil_that_does_not_say_what_it_wants_gets_each_count_once`, `a_dead_routers_last_counts_are_taken_from_a_teacher_that_sends_them_only_once` and `a_router_is_not_informed_while_its_first_pages_are_still_coming`.
