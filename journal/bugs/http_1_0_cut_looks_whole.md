# A cut stream looked whole in HTTP/1.0

**Found by** an independent test (by a model).

**How it showed.** A killed router's stream ended with no error.

**Cause.** HTTP/1.0 ends a stream by closing, as a dead process does.

**Fix.** The socket has zero linger until the orderly end, so any other close is a reset.

**Test.** `test_a_stream_in_http_1_0_ends_cleanly_only_if_it_is_whole`.

**Cost.** One system call as a connection closes.
