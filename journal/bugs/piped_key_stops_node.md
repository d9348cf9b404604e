# A node whose key came from a pipe did not start

**Found by** an independent test (by a model).

**How it showed.** `--tls-key <(command)` failed with "no items found". It worked in 0.2.0.

**Cause.** The code that follows renewals read each file before it was loaded, which emptied the pipe.

**Fix.** Files are followed only if all that go together are plain files.

**Test.** `test_a_key_may_come_from_a_pipe`.

**Cost.** A certificate whose key is piped is renewed by a restart.
