# purge_misses_key_named_default

- **Found by:** an independent test (by a model).
- **How it showed:** without a tenants file, `purge default` left the cache of the key `default`.
- **Cause:** that text alone was taken only for a name.
- **Fix:** both tenants are purged, as for any key that looks like a name.
- **Test:** `test_without_a_file_a_purge_reaches_a_key_that_is_spelt_default`.
- **Cost, and what else was weighed:** none.
