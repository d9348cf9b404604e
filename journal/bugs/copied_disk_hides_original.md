# A copy of a store's disk hid the original from a removal

**Found by** an independent test (by a model). It was in no release, and only in commits from acbad653 until that was taken back.

**How it showed.** A router had lost every ledger and moved. A store joined it blank, and was then given a copy of another store's folder, on another host. A removal was confirmed while the original kept all its blocks.

**Cause.** [A fix for namesakes' disks](namesakes_disk_holds_up_purges.md) took a folder that had left its first place for one that had been moved.

**Fix.** That fix was taken back, and the tester's script holds again.

**Test.** The expected failure `test_no_command_waits_for_a_namesake_clusters_folder_that_another_store_runs_on` would pass if that fix returned. No test of ours copies to another host.
