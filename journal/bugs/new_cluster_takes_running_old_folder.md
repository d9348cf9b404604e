# A new cluster's router shared the folder of a namesake that was running 0.2.0

**Found by** an independent test (by a model). Our fix for [default folders](namesakes_share_default_folder.md) caused it.

**How it showed.** A second cluster was started beside one of 0.2.0, with the same router name and nothing else in common. Both routers wrote one ledger, and the old one overwrote a removal that the new one had confirmed.

**Cause.** A node with a secret or a tenants file took the only 0.2.0 folder of its name, in case it had moved as it was upgraded. That release takes no lock, so its folder looked stopped.

**Fix.** Such a node starts with a copy of that folder's records, and writes nothing in the original.

**Test.** `test_a_new_cluster_writes_nothing_in_the_folder_of_a_namesake_of_release_0_2_0`.

**Cost.** The new cluster still inherits the other's purges and closed ids. A router that did move leaves its old folder behind, so going back to that address is now [router_returns_to_stale_folder](router_returns_to_stale_folder.md), as on 0.2.0.
