# A router's own pause counted as its client's stall

**Found by** an independent test of recorded histories (by a model).

**How it showed.** A router was paused for 31 s while a client's window was full. The client read on at once, but its streams were reset.

**Cause.** On waking, timers fire before sockets are looked at.

**Fix.** The last sixteenth of the 30 s is waited out afresh, after the rest has passed.

**Tried.** Mending only the streams' timer turned the resets into a closed connection. The socket's timer had the same mistake, for HTTP/1 too.

**Test.** `a_pause_of_the_router_does_not_use_up_a_clients_time`.

**Cost.** The socket's write timer is now our own, in place of a library's.
