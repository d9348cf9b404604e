# An edit of a large tenants file stalled every tenant, and revoked keys late

**Found by** following up [a stall at the start](large_file_is_read_twice.md).

**How it showed.** With 300,000 tenants, changing one key held an unrelated request for 1.1 s, and changing all for 2.7 s. The revoked key was served for 2.1 s, where 0.5 s is promised.

**Cause.** Requests waited for the parse as for a hung disk, and after a second went on with the old keys. Then every entry was reviewed under the listing's lock.

**Fix.** The router goes on reading the file while it parses. A key whose section, from one heading to the next, is still there byte for byte is served. Any other waits for the parse, however long that takes.
Only the entries that differ are reviewed, 1,024 at a time, and absences are reported 4,096 at a time. The same edits then held the unrelated tenant for 0.01 and 0.02 s, and the key stopped within 0.3 s.

**Weighed and dropped.** A limit on the file's size would keep revoked keys in force whenever an edit passed it.

**Cost.** The edited tenants and unknown keys wait for the parse, about 2 s at this size. A file that lists all tenants under one heading is one section, so all of them wait.

**Test.** `test_an_edit_of_a_large_file_revokes_keys_at_once_and_holds_up_no_other` in `tests/clusters/test_large_ledger.py`.
