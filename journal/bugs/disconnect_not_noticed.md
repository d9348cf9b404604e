# A disconnect went unnoticed behind unread bytes

**Found by** an independent test of the formats (by a model).

**How it showed.** A client sent a line break or a second request after its body, and left. The engine worked on to the end.

**Cause.** hyper looks for the end of a connection only while its buffer is empty.

**Fix.** An HTTP/1 connection also watches its socket for the client's close, and ends a second later, which leaves time to read a notice of a turn.

**Test.** `a_disconnect_is_noticed_behind_bytes_that_are_not_yet_read`.

**Cost.** One more check at each waking of a connection. `half_closed_client_gets_nothing.md` has since replaced the close by the reset that follows it.
