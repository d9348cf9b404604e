# A namesake cluster's disk holds up purges (open)

**Found by** the long fault check, `bench/run faults`. This round's list of members caused it. The quick check does not show it.

**How it shows.** The check gives a store the disk of another cluster that has the same secrets and the same router name. Every later purge and removal then waited for that cluster's store's folder. So the tenant whose removal had begun got 401s for the rest of the run, which were 1,464 of its 1,487 breaches.

**Cause.** A router that has lost its folder and moved [must take its members from a late store](moved_router_turns_own_store_away.md), or a purge would miss those that are down. It knows such a store only by the secret and its own name, which a namesake's disk has too.

**Open.** It errs on the safe side, and `quillpath node forget` ends it. No fix was tried, and the check was left as it is. A router could take no members from a store that it already lists with a folder of its own.

**Test.** `test_no_command_waits_for_the_members_that_a_namesake_clusters_disk_lists`, which is expected to fail.
