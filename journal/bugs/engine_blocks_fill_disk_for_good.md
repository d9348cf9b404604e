# Four ways in which a store stopped taking blocks

**Found by** an independent test of the store (by a model), and an independent test for lost data (by a model).

**How it showed.** A store filled its own disk with engines' blocks and then refused all. Unreadable records in an old segment stopped writes for 30 s each. A move on a full disk made a new empty segment every second. With no inodes left, nothing was stored or logged.

**Cause.** Free disk was measured without the files that were arriving, and inodes not at all. A move stopped at its first unreadable run, was never given up, and its error was the writes' error.

**Fix.** A file's writer counts all that is arriving, in bytes and inodes, and deletes what it evicts itself, so that no other writer takes that too. A move begins only if it fits, skips what it cannot read, and is given up at an error. Its segment is then passed over for 3 s. Errors of cleaning are logged apart, and stop no write.

**Test.** `a_new_file_takes_the_place_of_the_oldest_and_of_nothing_else` in `crates/server/src/store/tests/shortage.rs`, and `records_that_cannot_be_read_hold_up_no_write` and `writes_and_moves_that_keep_failing_leave_no_pile_of_segments` in `crates/server/src/store/tests/losses.rs`.

**Cost.** Eighty inodes stay free. Short of inodes, a store whose next victim is a stand-in's run evicts its least recently used file instead, whoever's share that is in.
