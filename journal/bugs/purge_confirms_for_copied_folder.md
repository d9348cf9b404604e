# A store that ran on a copy confirmed purges for the original

**Found by** an independent test (by a model), in random histories of stores' folders. 0.2.0 fails too.

**How it showed.** After `cp -a old new` and `--data new`, a removal succeeded, and `old` kept all 64 of the tenant's blocks.

**Cause.** The copy had the name by which routers knew the original, so it passed for a folder that had moved. [Witnesses](purge_confirms_for_moved_folder.md) see only a copy that is put at the original's path.

**Fix.** A folder notes the path at which it was last opened, in `path.json`. If it is opened elsewhere, and another folder with its name is still at that path, it takes a new name. The original is then pending until it is forgotten.

That missed the usual next step, `mv old old.bak`, as a second independent test (by a model) showed. So the witnesses of that path are asked too.

**Test.** `test_a_store_on_a_copy_at_another_path_does_not_confirm_for_the_original`.

**Cost.** One more small file. An original that is deleted only after the store has started must be forgotten too. A copy cannot see an original whose mount point it has taken, that has run at a third path since, or that only 0.2.0 has opened. Those belong to [renamed_volume_is_confirmed_for](renamed_volume_is_confirmed_for.md).
