# Of two nodes that started at once on a new machine, one could exit

**Found by** CI, where a bridge of `test_six_slots_load_a_prompt_of_23_blocks` did not start. Our fix for [default folders](namesakes_share_default_folder.md) caused it.

**How it showed.** A node without `--data` exited with "cannot use .../quillpath ... No such file or directory". With eight routers started at once in an empty home, that happened in 3 of 4,000 starts.

**Cause.** A node lists the folder that holds all default folders. If that failed, it asked whether the folder was there, to tell a first start from a fault. Another node could make it between the two steps, so a first start looked like a fault.

The same mistake was one step further on. A node lists its namesakes' folders and then locks one, and [a start that fails](failed_start_steals_default_folder.md) can delete its folder in between.

**Fix.** A node asks first and lists afterwards, and nothing ever deletes that folder. None of 20,000 such starts then failed. At first it also passed over a namesake's folder that had gone. [Nodes now take turns](namesakes_start_into_one_folder.md), which replaced that.

**Test.** `a_node_starts_while_another_makes_the_folder_for_all_nodes`, which failed with that error before the fix. The test in CI is unchanged.

**Cost.** None.
