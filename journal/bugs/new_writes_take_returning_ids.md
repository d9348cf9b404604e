# Writes during a restore took the ids of the runs that were missing

**Found by** an independent test of the fixes to the store (by a model).

**How it showed.** A store started beside half a `.records` file and took new prompts. When the file was whole, it dropped one old run for each new one.

**Cause.** Ids went on from the highest that was found, unless a segment could not be opened at all. Two runs with one id count as copies of one.

**Fix.** Every opening skips a random number of ids, between 2^36 and 2^42, whether or not anything seems to be missing. The numbers of engines' files had the same mistake, and jump too.

**Test.** `writes_beside_a_half_restored_file_cost_none_of_its_runs` in `crates/server/src/store/tests/returns.rs`.

**Cost.** A head is up to about 12 bytes longer. The ids last for some millions of starts.

**Other ways.** Reserving ids only for torn segments misses absent ones. A counter on disk may be the very file that is away, and a clock may be set back.
