# When one version went, another's sessions changed their weights

**Found by** an independent test of clients' records (by a model).

**How it showed.** With two canaries, stopping the first moved every session of the second.

**Cause.** The shares of the open versions lay end to end, so each range shifted when one before it went.

**Fix.** A version that is down [keeps its range](restart_sees_part_of_engines.md), and only its own sessions move. The ranges still shift
when the operator adds a version or changes a share, and when one is given up. Hashing each version by itself would avoid some of that, but
would move most sessions at the upgrade, and does not keep the shares exact.

**Test.** `a_version_takes_its_share_of_sessions_and_gives_up_only_those_while_it_is_down`.

**Cost.** None.
