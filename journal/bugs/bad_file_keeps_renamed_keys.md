# bad_file_keeps_renamed_keys

- **Found by:** an independent test (by a model).
- **How it showed:** keys inside `/* */` on lines of their own, under `revoked_keys` or in a `[revoked]` table went on working. A mistake anywhere also held back narrower `models`, and a slip in a `[[tenants.NAME.keys]]` table revoked its key.
- **Cause:** the reader of bad files kept a key unless it could see that it had been taken out, and guessed that any unknown setting or heading was a misspelt one.
- **Fix:** a key stays only where its path spells `tenants`, its owner and `keys`, to within one swapped, dropped or doubled letter. Block comments are dropped first. The `models` and limits that it finds hold beside the earlier ones.
- **Test:** the tables in crates/api/src/tenants/remains.rs, and `test_a_bad_file_revokes_keys_that_were_set_aside_and_narrows_what_the_others_may_do`.
- **Cost, and what else was weighed:** a worse misspelling of `keys` shuts that tenant out until it is corrected. Suspending every entry that has changed was rejected: a misspelt `weight` would do the same.
