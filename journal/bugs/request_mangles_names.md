# `request` took a person's name for a password

**Found by** an independent test (by a model) of the fix for [printed passwords](check_prints_engine_password.md).

**How it showed.** `quillpath request` showed `sso:ann@x.com` as `sso:...@x.com`.

**Cause.** Every line was searched for `user:password@host` with no scheme.

**Fix.** A command's results lose only the login after a `://`. Errors, the log and the settings that `check` lists keep the wider rule, since a slip or a library can leave the scheme out there.

**Cost.** An error or a line on standard error still shortens such a name. The request log has it whole.

**Test.** `test_a_name_is_not_taken_for_a_password` in tests/tenants/test_secrets_in_output.py.
