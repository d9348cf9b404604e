# A node that had replaced another looked stopped

**Found by** an independent test (by a model). Our fix for [default folders](namesakes_share_default_folder.md) caused it.

**How it showed.** A bridge without `--data` was started before the one that it replaced had stopped. Later, another cluster's namesake with the same secret file took its folder and its claims. That cluster's tenant got a 403 at a fresh engine. Routers had the same mistake.

**Cause.** A lock on its folder shows that a node runs. A replacement could not have the lock at its start, and never asked again.

**Fix.** It waits for the lock on a thread, and so has it as soon as the old node ends.

**Test.** `a_replacement_holds_its_folder_once_the_node_before_it_has_ended`, which fails without the fix.

**Cost.** A thread while both nodes run. The folder is still free for the instant between the old node's end and that thread's waking.
