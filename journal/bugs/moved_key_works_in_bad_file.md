# A key that was moved to `revoked_keys` went on working

**Found by** an independent test (by a model).

**How it showed.** No such setting exists, so the file was bad. The key still got 200 after 3 s.

**Cause.** A bad file was only searched for the words of the last good one's keys, wherever they stood.

**Fix.** If the file is still TOML, a key stays only under its own tenant's `keys`. The search for words remains for files that are not.

**Cost.** A misspelt `keys`, or a misspelt or changed heading, now shuts that tenant out until the file is mended. A bad file is parsed once more.

**Test.** `test_a_key_that_is_moved_out_of_its_tenants_keys_stops_even_in_a_bad_file` in tests/tenants/test_secrets_in_output.py. `crates/tenants/src/words.rs` has other forms.
