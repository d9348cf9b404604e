# block_comment_keeps_key

- **Found by:** an independent test (by a model).
- **How it showed:** a key between `/*` and `*/` on lines of their own worked, and a key after `*/` on the same line was revoked.
- **Cause:** `/*` began a comment that ended with its line.
- **Fix:** that of [bad_file_keeps_renamed_keys](bad_file_keeps_renamed_keys.md).
- **Test:** the tables in crates/api/src/tenants/remains.rs.
- **Cost, and what else was weighed:** none.
