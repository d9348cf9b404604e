# A version's silent bridge got its sessions a 503

**Found by** an independent test of clients' histories (by a model).

**How it showed.** With a version's only bridge paused, its sessions were refused for about 10 s beside idle engines.

**Cause.** An engine counted as open by its last report, until its link closed. A request's version was also chosen only once.

**Fix.** An engine is closed after four ticks of 0.1 s without a lease. Ticks, and not the clock, so that a router which wakes
from a pause does not move every session. The version is chosen again whenever a request looks for an engine.
An engine whose scheduler has stalled is closed too. That was missed at first, since a stalled engine still takes what no other would.

**Tests.** `test_a_silent_versions_sessions_go_to_the_other`, `test_the_sessions_of_a_version_whose_scheduler_hangs_move_once_its_health_check_fails` and
`a_version_takes_its_share_of_sessions_and_gives_up_only_those_while_it_is_down`.

**Cost.** A router reads every worker's lease ten times a second.
