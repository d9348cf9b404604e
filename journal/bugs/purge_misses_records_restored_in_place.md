# A purge missed records that had been copied back under a running store

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** After a purge, a backup's segments were copied over the live files. Another purge succeeded and left the tenant's records on disk.

**Cause.** A purge scrubs the segments whose list of owners has the tenant, and that list was read only at the opening.

**Fix.** A segment that somebody else has written to may hold any tenant's records, so the next purge scrubs it. A purge looks for such writes last, before it confirms. Purges that had already ended wait ten minutes, as they do for any file that may be half restored.

**Test.** `test_a_purge_erases_records_that_were_copied_back_under_a_running_store`.

**A bug that it caused.** A scrub keeps what the heads on disk list, so any tenant's purge zeroed others' records while the heads were half copied. Another independent test (by a model) found that. Moving the held runs to a new segment cured that case only, and [one rule](purge_beside_heads_only_restore.md) has replaced it. `test_a_purge_in_the_middle_of_a_restore_loses_no_other_tenants_blocks` shows it.

**Cost.** One more scrub of a segment that was touched from outside.

**Other ways.** Reading the owners again would scrub at once, and so zero other tenants' records while their heads were still being copied.
