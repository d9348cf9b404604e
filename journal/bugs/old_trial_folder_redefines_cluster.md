# An earlier release's trial folder redefined the cluster that it joined

**Found by** an independent test of the fixes to names (by a model).

**How it showed.** A folder that had run alone before `founder.json` existed [took its new cluster
down](joining_up_brings_old_definition.md).

**Cause.** A missing note was read as that of a router which had always joined.

**Fix.** With `--join` and no note, the definitions of an earlier release count as proposals made at that start, so those of a
running cluster beat them. Dropping them would leave a cluster whose routers all join with no definition after its upgrade.

**Test.** `test_a_folder_of_an_earlier_release_does_not_redefine_the_cluster_that_it_joins`.

**Cost.** If an old folder missed a `redefine` and all routers have `--join`, the first to be upgraded decides.
