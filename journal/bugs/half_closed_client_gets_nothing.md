# A client that shut down its sending half got no response

**Found by** independent tests of clients and of recorded traffic (by models).

**How it showed.** A client sent a whole request and called `shutdown`, as `nc -N` does. No byte came back.

**Cause.** The router took a FIN for a disconnect, because that is all that a disconnect shows until something is written.

**Fix.** After a FIN the router writes, and cancels only at the reset that a closed socket sends back. What it writes changes nothing: the bytes of `HTTP/1.` ahead of the rest of the status line, or zeros before the next chunk's size. They go one at a time over three seconds, because the client may leave later, and a TCP proxy may pass a reset on only at the second write. TCP keep-alives follow.

**Test.** `test_a_client_that_shuts_down_its_sending_half_gets_its_whole_answer`, and `a_client_that_leaves_after_it_has_stopped_sending_is_noticed`.

**Cost.** A disconnect is noticed one round trip later. A client that half-closes, waits over three seconds and then leaves is noticed at the next write, or when its host forgets the socket, which takes Linux a minute.

**A bug that it caused.** An HTTP/1.0 stream had no probe, so a client that left while it was silent was not cancelled until the next event. An independent test of clients (by a model) found that. Such a stream now gets blank lines between its events, and the second test covers it. We took each flush for the end of an event, but a large one is written in parts, and another such test found one torn. A blank line now follows only an event's last bytes: `test_a_half_closed_client_of_http_1_0_gets_large_events_whole`.

**What failed.** We first wrote in the docs that half-closing counts as a disconnect, which was no fix. Keep-alives alone do not work, since a closed socket acknowledges them for that minute. A `100 Continue` would work, but the client sees it, and HTTP/1.0 forbids it. Urgent data is invisible, but middleboxes turn it into ordinary data.
