# An odd or long head ended an HTTP/2 connection

**Found by** two independent tests of 0.3.0 (by models).

**How it showed.** One request with no key, and an escape character in a header, cut every stream on its connection. HAProxy with `proto h2` passes such a header on. A capital in a name, a path that is not UTF-8, and heads of 70 KB or more did the same.

**Cause.** The `h2` crate checks each field while it decompresses a head, and stops at a bad one. The connection's table of headers is then out of step with the client's, so the connection has to end.

**Fix.** The router [decompresses heads itself](../decoding-heads.md), to plain bytes and to their end, and judges them afterwards. A malformed head gets a 400, and one of any length past the limit a 431.

**Cost.** A malformed head used to get a reset with `PROTOCOL_ERROR` where it did not end the connection. It now gets the 400, as over HTTP/1.1.

**Tests.** `test_an_odd_head_is_refused_and_its_connection_goes_on`, `test_an_odd_head_cuts_no_other_clients_stream_behind_haproxy`, and the property tests in `http/two/hpack.rs`.
