# The password of a URL was printed

**Found by** an independent test (by a model).

**How it showed.** `check` printed an engine's URL with its password. So did an error about its port, and `--log trace` had that of the traces' receiver.

**Cause.** Each place printed what it was given, and the last was a library's.

**Fix.** Logins are hidden where text leaves the program: in the log's writer, in commands' lines and errors, and in the errors about flags. `load` drops the login from `--url` as it reads it.

The first version looked only after `://`. The test then showed that the HTTP library logs `user:password@host` with no scheme.

**Cost.** The log's own thread scans each line. In errors and the log, any other word of the form `a:b@c` is shortened too. At first [commands' results lost such names](request_mangles_names.md) as well.

**Test.** `test_no_command_prints_the_password_of_a_url` and `test_no_level_of_the_log_has_the_password_of_the_traces_receiver` in tests/tenants/test_secrets_in_output.py.
