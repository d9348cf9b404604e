# A purge zeroed other tenants' blocks while heads were being restored

**Found by** an independent test of the operator's tools (by a model). 505a473 has it too.

**How it showed.** Half of a `.heads` file had been copied back under a running store when a tenant was purged. Two of another tenant's four prompts were zeroed, and stayed credited.

**Cause.** A scrub zeroed all that the heads on disk did not protect, and each earlier fix was an exception to that. The last one looked at the held runs only if the records had changed.

**Fix.** One rule. A scrub sorts a segment's bytes by the heads in the file and by the runs that are held:

| The bytes | The scrub |
|---|---|
| Belong to a tenant that stays | Leaves them, even if their file is cut short |
| Belong to a tenant that is gone | Zeroes them at once |
| Have no head, and are not zeros when read | Zeroes them, unless heads that the store never knew or has set aside may still come. Then a new purge is not confirmed, and waits until the files have been left alone for 20 s |

**The same mistake elsewhere.** A scrub also zeroed the run or the entry at which a half-copied file was cut. A new purge erased engines' files whose heads were being copied. It was confirmed beside a `.records` file that had arrived without its heads.

**Tests.** `crates/server/src/store/tests/restores.rs` purges at every point of every order of copying, and `tests/storage/test_store_restores.py` runs the real program. For engines, `a_purge_spares_the_files_whose_heads_are_being_restored`.

**Cost.** A power cut can leave what looks like half a copy, so a purge in the first 20 s after such a start waits. The model test skips that time. A scrub reads what it has zeroed.

**Since then.** [The wait has become ten minutes](stalled_restore_is_zeroed.md), because a copy can stall for longer than 20 s.
