# chart_removal_closes_no_id

- **Found by:** review.
- **How it showed:** the guide's recipe for removing a tenant only purged it, so a router whose Secret lagged went on serving it.
- **Cause:** `tenant remove` had to edit the file, which is read-only in a pod.
- **Fix:** `tenant remove --keep-entry`, with which the recipe now begins.
- **Test:** `test_a_tenant_is_removed_from_a_file_that_another_program_writes`.
- **Cost, and what else was weighed:** a flag.
