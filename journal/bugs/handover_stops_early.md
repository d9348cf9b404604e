# A store that left stopped copying after 20 s

**Found by** review.

**How it showed.** With the default flags, a large store exited with 0 while most of its blocks were on no other store. It only logged a warning.

**Cause.** `--handover-s` was a limit on the whole time, and 20 by default.

**Fix.** By default a store copies for as long as its blocks keep arriving, and gives up only after 20 s in which none has. Blocks that are written meanwhile do not count, so traffic cannot keep it waiting for a stalled store. If time runs out with blocks left, by this rule or by `--handover-s`, it exits with 1.

**Test.** `copying_lasts_while_blocks_arrive_and_ends_when_none_do` in `crates/store/src/leaving.rs`, and `test_a_store_that_runs_out_of_time_with_blocks_left_fails` in `tests/test_store_handover.py`.

**Cost.** A large store takes longer to restart, unless it is given `--handover-s`.

## Beside full stores

A store also exited with 0 when the others had no room for its blocks, so its operator wiped the only copies. It now exits with 1 then, as `test_a_store_that_leaves_full_ones_says_how_many_blocks_were_left` shows. A mere restart in a full cluster therefore exits with 1 too. Making room would cost as many other blocks.
