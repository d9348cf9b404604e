# One failed read during a conversion deleted the database

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A single EIO while converting cost all 25,000 blocks. An empty `blocks-v1.sqlite`, made by a backup job beside converted segments, deleted those too.

**Cause.** SQLite reports a failed read as corruption. And each attempt began by deleting the segments that named no tenant.

**Fix.** A conversion deletes no segment, and adds only the runs that are lacking. So it can simply be repeated. Damage is believed once another pass finds nothing more, although the whole file can be read or has been unreadable for 30 s.

**Test.** `reads_that_fail_for_a_while_are_not_damage` in `crates/server/src/store/migrate.rs`, and the test before it, which used to expect that a damaged database replaces sound segments.

**Cost.** A database on a bad sector delays the start by 30 s.
