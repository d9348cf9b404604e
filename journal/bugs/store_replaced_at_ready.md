# Replacing a store as documented lost a tenth of the blocks

**Found by** an earlier check through the clients (by a model).

**How it showed.** A fourth store joined three full ones, and one of those left as soon as it was ready.

**Cause.** The leaver sent each chunk only to its new home. Two of the three homes were full, since they had not yet moved anything to the empty store.

**Fix.** What a home does not take goes to any store that has room, with the runs that it hangs from. Other stores find it there, and move it later. They try once more before copies become ordinary blocks.

**Test.** `test_a_replacement_takes_what_full_stores_have_no_room_for` in `tests/storage/test_store_handover.py`.

**Cost.** A leaver keeps the id of each run that it has copied, and some ancestors are copied twice.
