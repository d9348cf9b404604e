# keys_as_tables_cannot_be_rotated

- **Found by:** an independent test (by a model).
- **How it showed:** `rotate`, `keep` and `remove` failed on a valid file with `[[tenants.NAME.keys]]`.
- **Cause:** they edited one heading's text at a time, and only lists.
- **Fix:** such a file is edited whole. The entry's keys become a list, with their comments, because a key without a name cannot have a heading.
- **Test:** `test_keys_under_headings_of_their_own_are_rotated_and_removed`.
- **Cost, and what else was weighed:** a very large file of that form takes more memory to edit.
