# A store that left stopped copying after 20 s

**Found by** review.

**How it showed.** With the default flags, a large store exited with 0 while most of its blocks were on no other store. It only logged a warning.

**Cause.** `--handover-s` was a limit on the whole time, and 20 by default.

**Fix.** By default a store copies for as long as its blocks keep arriving, and gives up only after 20 s in which none has. Blocks that are written meanwhile do not count, so traffic cannot keep it waiting for a stalled store. If time runs out with blocks left, by this rule or by `--handover-s`, it exits with 1.

**Test.** `copying_lasts_while_blocks_arrive_and_ends_when_none_do` in `crates/store/src/leaving.rs`, and `test_a_store_that_runs_out_of_time_with_blocks_left_fails` in `tests/storage/test_store_handover.py`.

**Cost.** A large store takes longer to restart, unless it is given `--handover-s`.

## Beside full stores

A store also exits with 0 when the others have no room for its blocks, so its operator may wipe the only copies. Making room would cost as many other blocks.

**Tried.** It exited with 1 then. But stores are usually full, and a store cannot tell a restart from a removal, so three plain restarts failed `test_every_promise_holds_through_every_kind_of_fault`. That was undone.

**Fix.** `quillpath node retire` asks a running store to leave for good. It counts only blocks that another store has synced and keeps within its size, since a provisional copy may be dropped at the next write. The store leaves the routers' lists only once all that it had is kept, so a refusal changes nothing for workers. It does not exit, or a supervisor would bring it back.

**Test.** `test_a_store_retires_only_once_others_have_all_of_its_blocks_on_disk`.

**Cost.** One more command. What a failed try has copied stays in the others' free room.

**Still open.** A plain stop beside full stores exits with 0 as before. A second reader (a model) put its expected failure back, unchanged: `test_a_store_that_exits_with_0_has_handed_everything_over`.

**Closed.** A store exits with 0 only if the others have synced all of its blocks. See [the journal](../handover.md).
