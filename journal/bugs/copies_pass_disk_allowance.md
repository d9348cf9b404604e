# A store passed its size in three ways

**Found by** an independent test of the store (by a model), and an independent test for lost data (by a model).

**How it showed.** Copies of engines' blocks took a tenth more disk than allowed. A repaired store kept twice its size. A default size grew by a tenth at each rolling restart.

**Cause.** The tenth for copies is disk that only the log has to spare. The size was looked at only when the list of stores changed. A default size was raised to what a restart found, and never lowered.

**Fix.** Copies of files take only free room. Reading the folder again starts the same settling as a new list. A default size is worked out anew each time, from what the store holds once it has sent away what belongs elsewhere.

**Test.** `copies_of_files_stay_within_the_size` in `crates/server/src/store/tests/shortage.rs`, `test_a_store_that_takes_files_back_returns_to_its_size` in `tests/storage/test_store_handover.py`, and `a_default_size_follows_what_was_found_down_as_well_as_up` in the catalog's tests.

**Cost.** A full store takes no copies of engines' blocks, so those of a restarting store miss while it is down.

**Other ways.** Counting each file for a tenth more would keep the copies, and cost every store a tenth of its engines' blocks all the time.
