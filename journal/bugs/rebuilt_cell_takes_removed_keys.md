# A cell that had lost its folder took removed keys

**Found by** an independent test (by a model).

**How it showed.** Its usual `up` gave it a new id and an empty ledger. The other cell turned it away for its taken name, and it served all the same.

**Cause.** The refusal counted as a cell out of reach, which a router does not wait for.

**Fix.** That refusal proves an earlier life. A router that gets it, and has never had another cell's ledger, serves nobody until one has given it that. Its log and `status` name the `cell forget` that lets it in. No message changed, so 0.3.0's refusal has the same effect.

Sending the ledger with the refusal was not built. It would let the cell serve while later removals do not wait for it.

**Cost.** The cell is down until the operator acts. A rebuilt cell that can reach no other still serves, since it looks just like a new one.

**Test.** `test_a_cell_that_has_lost_its_folder_takes_no_removed_key` in tests/clusters/test_second_lives.py.
