# `Expect: 100-continue` gets no 100 over HTTP/2

**Found by** an earlier check (by a model).

**How it showed.** A client that holds its body back waits out its own timer first.

**Cause.** hyper 1.13's HTTP/2 server cannot send an informational response.

**Open.** We could write the frame ourselves, under hyper. But a request does not tell its stream's id, and a header block from outside could come before a change of table size that the encoder owes. The same check found that `/v1/models` lacked the `lifecycle` that Anthropic's SDK requires, and that is added.

**Test.** `test_a_client_that_expects_100_gets_it`, expected to fail.
