# remove_after_hand_edit_spares_old_key

- **Found by:** an independent test (by a model).
- **How it showed:** a key was replaced by hand in one copy of the file, and the tenant was removed with that copy. A router with the other copy confirmed, and went on serving the old key.
- **Cause:** only the ids that follow from the command's copy were closed.
- **Fix:** each router that is asked to confirm a removal also closes the ids and keys that its own file has given the name. It keeps those in `tenants-past.json`, so a restart forgets none. It spares a present entry that has its own `id` or came after the removal.
- **Test:** the first two tests in tests/tenants/test_key_removals.py, and `test_a_removal_bars_an_earlier_key_that_no_running_router_has_read`.
- **Cost:** a few more numbers in the ledger for each removal. A router writes the record, with about 60 bytes for each key, in the background after each edit. It keeps at most 1,000 names that have left the file.
- **Given up:** a key that no router which confirms the removal has ever read. Its entry is byte for byte what a successor's would be if that were written by hand, which must work. `test_a_removal_bars_an_earlier_key_that_no_confirming_router_has_ever_read` is expected to fail.

**Closed** by [terms](../terms.md): an entry now says which holder of its name it is.
