# New saves hid that a folder was away

**Found by** an independent test of the fixes to the store (by a model).

**How it showed.** While `blocks-v3` was away, saves made it anew. Its old blocks were then dropped as damaged, and a purge left their returned files whole.

**Cause.** A missing file counted as deleted if a folder of the right name was there.

**Fix.** The store notes the next file number when it has to make a known folder again. Missing files below that number count as away. If they are given up after all, they are [awaited](purge_misses_folder_that_is_away.md).

**Test.** `saves_while_the_folder_of_files_is_away_cost_none_of_its_blocks` in `crates/server/src/transfer/tests/restarts.rs`.

**Cost.** After that, an older file that really was deleted is given up after 30 s, and not at once.

**Other ways.** Refusing to make the folder again would stop all saves after an operator had deleted it.
