# keep_after_rename_stays_cold

- **Found by:** an independent test (by a model).
- **How it showed:** for a renamed entry, `tenant check` advised `tenant keep`, which brought no cache back.
- **Cause:** a cache belongs to the name too, and the advice left that out.
- **Fix:** it now says to put the name back first.
- **Test:** `test_keys_that_were_changed_by_hand_get_the_id_only_from_keep`.
- **Cost, and what else was weighed:** none. `id_check` is one hash of the name and keys, so it cannot tell which has changed.
