# `Expect: 100-continue` got no 100 over HTTP/2

**Found by** an earlier check (by a model).

**How it showed.** A client that holds its body back waited out its own timer first.

**Cause.** hyper 1.13's HTTP/2 server cannot send an informational response.

**Fix.** The router writes the frame itself, when the library has flushed. A request does not tell its stream's id, so the 100 goes to every stream of that connection whose body has yet to begin. Clients must take one unasked. The head uses no entry of the table of headers, and begins with a change of that table's size if the client has lowered it since the last head.

We first assumed that the library never raises that table again. It does, so a client that raised and then lowered it lost its connection, as an independent test of clients (by a model) found with Node. Each size now counts from the moment at which the library acknowledges it.

**Test.** `test_a_client_that_expects_100_gets_it` and `test_a_100_suits_the_size_of_the_clients_table_of_headers`.

**Cost.** The 100 comes before the key is checked, so a refused client sends its body, which is discarded.

The same check found that `/v1/models` lacked the `lifecycle` that Anthropic's SDK requires, and that is added.
