# A full router cut the ends of answers

**Found by** an independent test of 0.3.0 (by a model).

**How it showed.** At `--max-connections`, 6 or 7 of 8 slow readers lost the end of their answers.

**Cause.** A request's claim on its connection ended when its last piece was handed to the server. The connection then counted as idle, and was closed with those bytes unwritten. HTTP/2 had the same fault, and one more: its client writes as it reads, which resets a closed connection and loses what the kernel has yet to send.

**Fix.** The server holds a `Delivery` for each answer, which keeps the connection and its tenant's seat until the last byte is written. Over HTTP/2 it lasts until the kernel has sent that byte too, for up to 30 s.

Sparing every connection with unwritten bytes would have been simpler. But clients with no key could then fill the router with unread errors, and shut everyone out. With the seat, a tenant's slow readers stay within its share.

**Cost.** Two more locks of the connection's state for each answer, and over HTTP/2 one `getsockopt` for each write that ends answers. That was not timed.

**Tests.** `test_a_full_router_keeps_a_connection_that_has_bytes_to_write`, and the same for HTTP/2.
