# Going back to 4998ff3 lost converted blocks

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** 4998ff3 opened a newer folder, and deleted the converted blocks that had since been given an owner. After any purge it deleted all the others.

**Cause.** A second head for one offset, and a purge that spares blocks with no owner, were added under the same format name.

**Fix.** Every folder now has `blocks-v3`, which that release refuses. Stopping 4998ff3's own stores one at a time loses half of the blocks, by its own evicting handover. No change here can reach that, so it is an upgrade step.

**Test.** `an_operators_copies_are_left_alone_and_releases_up_to_4998ff3_are_kept_out` in `crates/server/src/store/tests/losses.rs`.

**Cost.** Going back to 4998ff3 needs a backup or an empty folder.
