# pasted_space_revokes_listed_keys

- **Found by:** an independent test (by a model).
- **How it showed:** a tenant got 401s after a no-break space before its heading, a heading on the line of the last value, or a dotted name without its quotes.
- **Cause:** the reader of bad files missed the heading, so the key seemed to have moved to another tenant.
- **Fix:** it takes such spaces for plain ones, finds a heading after a value, and joins a dotted name that it knows.
- **Test:** `a_slip_revokes_no_key_that_is_still_there` and `a_name_that_has_lost_its_quotes_keeps_its_keys` in crates/api.
- **Cost, and what else was weighed:** none.
