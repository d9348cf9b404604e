# Two namesakes that started at once ran on one folder

**Found by** an independent test (by a model). Our fix for [default folders](namesakes_share_default_folder.md) caused it.

**How it showed.** Two clusters on a host had one tenants file, and each a router of the same name without `--data`. One router started again just as the other started for the first time. Both ran on one folder, and one wrote over a removal that the other had confirmed. After a restart the removed key worked.

**Cause.** A node locks a folder, and notes its own traits there a moment later. In between, the returning router found the folder locked, read its own old traits, and concluded that it was replacing itself.

**Fix.** Nodes take turns, by a lock on the folder that holds all default folders. A turn lasts from listing them until the traits are noted. A start that fails takes another turn to delete its folder.

**Test.** `a_node_that_returns_as_a_namesake_takes_its_folder_does_not_share_it`, which fails without the lock. The tester's script shared a folder within 7 tries, and now does not in 100.

**Cost.** A user's nodes without `--data` start one after another for the time of three syncs each. One that is paused in that moment [holds up the others' starts](paused_start_hangs_other_starts.md).
