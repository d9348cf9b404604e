# remove_after_hand_edit_spares_old_key

- **Found by:** an independent test (by a model).
- **How it showed:** a key was replaced by hand in one copy of the file, and the tenant was removed with that copy. A router with the other copy confirmed, and went on serving the old key.
- **Cause:** only the ids that follow from the command's copy were closed.
- **Fix:** each router that is asked to confirm a removal also closes the ids and keys that its own file has given the name since it started. It spares a present entry that has its own `id` or came after the removal.
- **Test:** the first two tests in tests/test_key_removals.py.
- **Cost, and what else was weighed:** a few more numbers in the ledger for each removal. **Still open:** a key that no running router has read. It cannot be told from the key of a successor that is written by hand, which must work. Closing the name for all entries without an `id` would refuse those too.
