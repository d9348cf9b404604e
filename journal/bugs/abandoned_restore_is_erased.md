# A store guessed by timers whether missing heads would come

**Closed** by [the offline restore](../store-restore.md), which removed the waits that this page describes.

**Found by** independent tests of the store and of the operator's tools (by models), as four bugs. All but the first are regressions from 9bb35fe.

**How it showed.**
- A restore that stood still for ten minutes lost the blocks whose heads had not come.
- Purges failed for 10 to 20 minutes after a power cut or a restore.
- So they did after [damage to a last head](corrupt_last_head_blocks_purges.md).
- So they did after a kill and a `chmod`, which made the store disbelieve its list of loose files.

**Cause.** Only a head said whose a block was. Bytes without one might be the purged tenant's or another's, so the store had to guess whether the head would come.

**Fix.** The bytes say it themselves (`store/tag.rs`). A tag with the owner lies before each run's records, and at the end of each engine's file, where it is written first. A purge erases what has its tenant's tag, leaves what has another's, and is confirmed at once. What has no head is deleted only when its room is needed.

Tags come before records so that a cut file still has them. A purge leaves the tag of the run at which a file is cut, to name the rest when it comes.

**What the model test found.** Once it covered engines' files and stopped skipping the wait, it showed that half a head can hold a block's key. A purge now works out whose such a fragment is, from its offset, its label or its neighbours. Taking it for the first run without a head was wrong, since an earlier purge may have zeroed heads whose records have been copied back.

**A bug that it caused.** Behind the gap of an earlier purge, the tag of the run at the cut was erased, so the rest of that run came back unnamed and held up purges. An independent test (by a model) found that. `the_run_at_a_cut_keeps_its_tag_also_behind_the_gap_of_an_earlier_purge` shows it.

**Tests.** `store/tests/tags.rs`, the table in `restores.rs` with and without tags, and `test_a_purge_beside_half_of_the_heads_is_true_at_once_and_spares_other_tenants`.

**Cost.** 25 bytes for each run and file, and one more small write for each file. With the light profile, a store holds 4% fewer blocks if its writes average four. A start reads the unnamed parts of torn segments. 9bb35fe still opens the folder.

**What is left.** Earlier releases wrote no tags, so for their blocks [the timer and its limits](stalled_restore_is_zeroed.md) stay, and no fix is possible: a stalled copy leaves the very bytes that a truncation does. The timer also decides where both the head and the tag are lost, and for a head that is cut before its label while its records are missing.

**Other ways.** Tagging old segments at the first start would rewrite the whole store, and not its backups. The owner in a file's name would need it wherever a file is opened.
